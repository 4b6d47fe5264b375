# A bulk insert of unordered keys blocks its table

**Found by.** The independent check under stress.

**How it showed.** A transaction that inserted 36 million unordered keys slowed to 11,000 rows a second and ended with
`OUTCOME_UNKNOWN`. Its table stayed unreadable, and later the writes to other tables failed too.

**Cause.** The execution appended rows in statement order and outran the merges. Each key was then looked up in 100 rowsets, whose
evicted indexes were rebuilt again and again. The merge backlog, the overdue entries and the full write buffers each throttled the whole
server, although that cannot slow a transaction which has already committed.

**Fix.** A chunk is [applied in key order](slow-dry-run-never-commits.md), so it loads each key page once, and its rowset needs no
index of its own. `LongWorkScheduler` delays the next slice while the tablet's merge backlog is 24, or the write pressure 0.8. Each
delay has a limit, because the tablet serves nothing until the end, and other tablets can keep the merge threads or the buffers busy.
Such a tablet adds nothing to the server's backlog. The script commits in 66 s (one run, on a busy machine).

The first version limited the delay for pressure to 250 ms. With flushes limited to 8 MiB/s, that still filled the buffers, and a write to another
table waited 21.6 s. The delay now follows the throttle's curve, and counts the slices that are running.

An external sort of the whole transaction would avoid the merges too. It was not built, because it needs up to twice the staged size on disk
after the commit is decided.

**Cost.** At most one tablet per thread, and at least one per table, checks or executes staged chunks at a time. The table itself is still
unavailable until its transaction has executed.

**Test.** `does_not_outrun_the_merges` and `does_not_outrun_the_flushes` in `tests/scenario/client/long_transaction_test.cc`.
`test_insert_of_unordered_keys` in `tests/sql/transaction/test_large_transactions.py` has the original case.
