# `LOCK TABLE` of a view skips a table that the block has already locked

**Found by** the review of [`LOCK TABLE`](../../../design/remote-locks.md). No release has it.

**Symptom.** After `ALTER TABLE t ...; LOCK v`, where `v` is a view of `t`, another gateway writes to `t` without a wait. A later `TRUNCATE t` in the block deletes that write, and the block commits.

**Cause.** The statement found a view's tables by comparing the transaction's locks before and after it. `ALTER TABLE` had locked the table already, but had not reserved it.

**Fix.** The lock of a view reserves every table that the transaction has locked against writers. PostgreSQL blocks the writers of all of them too.

**Test.** `test_lock_of_a_view_covers_a_table_that_ddl_has_locked` in `tests/sql/ddl/test_lock_table.py`.
