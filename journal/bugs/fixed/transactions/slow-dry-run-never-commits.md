# A slow dry run never commits

**Found by.** The independent check under stress.

**How it showed.** An UPDATE of 30,000 rows of a table larger than memory never committed. Meanwhile writes to another table waited
16 to 20 s.

**Cause.** Four things together. The dry run visited the rows in statement order, and so decoded a page of 4 MiB for almost each.
It was one task, so four tablets occupied every write thread. `collect_votes` aborted a prepare after at most 8 s and 5 µs per row,
although the participant was working, and each attempt began again. And the coordinator's repeated prepares filled the server's
memory for unapplied entries.

**Fix.**

- `SortedChunk` orders the rows of a chunk by key, for the dry run and the execution. Outcomes and the rejected row keep the
  statement's order. Only consecutive rows with one `WriteSpec` are sorted: interleaving more than 16 specs would compile a plan per row.
- `DryRun` stops at the end of a slice, which now also ends after 100 ms.
- A tablet with [long work](../memory/long-work-holds-log-memory.md) takes no entries.
- The coordinator asks the servers whether they are working on *its* attempt. A yes restarts the vote timer, and that time does not count
  toward the commit's timeout. Work for another transaction does not count: a small transaction that waits for a busy tablet would
  otherwise hold its other tables. The timeout is paused and not restarted, so that repeated attempts still end.
- A record expired 2 minutes after its attempt began, so a longer execution on one tablet would have ended with `OUTCOME_UNKNOWN`, and a
  longer dry run with a rejection would have been repeated. A record now lasts at least 1 ms per byte of its operations, up to a day.

The script's UPDATE takes 1.2 s, and the slowest write to the other table 0.2 s (one run).

A review found that the record of a prepare over 2 minutes late could expire between two slices, which left its dry run behind. A record now
lasts at least until the timestamp of that entry (`tablet_state_test.cc`).

An abort [did not stop a dry run](cancelled-dry-run-blocks-table.md) at first.

**Cost.** A sort and a copy of each chunk. A commit can last longer than its timeout, but not longer than `statement_timeout`
plus 5 µs per row. Its other tablets stay prepared until the slowest dry run ends.

**Test.** `tests/sql/transaction/test_large_transactions.py` and `tests/scenario/client/long_transaction_test.cc`.
