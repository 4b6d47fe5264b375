# A cancelled dry run blocks its table

**Found by.** The author of the fix for [slow dry runs](bug-slow-dry-run-never-commits.md), as its limit.

**How it showed.** A `COMMIT` of two appends to each of 150,000 texts of 4 KiB ended at its `statement_timeout`. Queries of its table then timed out
until the dry run had finished. Other tables are not affected.

**Cause.** The abort is a log entry behind the prepare, and a tablet applies entries in order.

**Fix.** **Open**, and none was built. A replica could look ahead for the abort and skip the vote. But the entries in between depend on that
vote: a write is parked, and so gets another timestamp, only after a yes. A replica that skips would then differ from one that had already finished.
A fix has to make the start of the dry run and its result two entries, which changes the log format and the recovery of transactions.

**Test.** `tests/known_bugs/test_cancelled_dry_run_blocks_table.py`.
