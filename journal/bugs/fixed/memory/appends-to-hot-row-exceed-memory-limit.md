# Appends to one row exceeded the memory limit

**Found by** the independent stress check. One transaction ran `UPDATE jobs SET log = log || $1`
5,000 times with 100 bytes. The server took 1,239 MiB under a limit of 256 MiB. With a hard limit,
every replica died, and again at each restart.

**Cause.** Each overwrite copied the previous value into the undo log, which is quadratic in the
number of appends. Memory is checked between chunks, and these operations fit one chunk.

**Fix.**

- `OverwrittenCells` has the long strings that got an undo record at the present timestamp of the
  caller, since the last flush began. A further overwrite of such a cell records a one-byte
  placeholder. No snapshot reads that version: it is either before all writes at the timestamp or
  after them. The caller's timestamp is the same for all groups and chunks of a transaction, and for a
  native batch. The store timestamp would miss statements that alternate.
- The record is not omitted, because a merge finds the cells to replay in the undo log, and can start
  between two groups.
- Deferred records hold new values, so 472 appends would have made 472 copies. A block stops deferring
  at the second long value for one cell.
- An apply task ends when the store's buffers have grown by 4 MiB. It counted only the size of the
  entries, so a replica that caught up could apply a thousand separate appends without a check.

The proposal was to stop after any row and flush. That needs a saved cursor inside a group, and would
still write the quadratic undo to disk.

**Cost.** One hash set insertion for each overwritten string of 128 bytes or more; not measured. The
time of such a transaction is still quadratic.

**Tests.** `test_transaction_appends_to_one_row` in `tests/sql/write/test_storage_memory.py`;
`intermediate_versions_of_a_string_take_no_memory` and
`strings_overwritten_at_one_timestamp_survive_flushes_and_merges` in `tablet_store_test.cc`.
