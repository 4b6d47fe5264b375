# A write through a dropped view stays in the former column after a partial backfill

**Found by** the review of [the repair of the locks of views](view-locks-fail-and-slow-migrations.md), which reopened this case. 0.5.0 has it too.

**Symptom.** A block drops a view and runs other DDL. Another gateway then writes through the view. The block updates other rows, creates the view over another column, and commits.
The view lacks the acknowledged value, which PostgreSQL would have stored in the new column. The result equals the serial order with the write first.

**Cause.** Any write statement that scans the table counts as a backfill, even if it skips that row or is rolled back. The check of the switch then begins at that statement.

**Fix.** The block takes [a lock on the other gateways](../../../design/remote-locks.md), for which the write waits.

**Test.** `tests/sql/ddl/test_remote_locks.py`.
