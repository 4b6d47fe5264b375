# A reload deadlocks with a writer of its own gateway

**Found by** the independent check of the core.

**Symptom.** A retried reload or rewrite, or a `TRUNCATE` that was repeated after a rollback to a savepoint, stopped its table for 30 s. The writers got 40003.

**Cause.** The rollback released PostgreSQL's lock, but kept the table's reservation. A writer took the lock and waited for the reservation, which was renewed while its owner waited for the lock.

**Fix.** A reservation ends with the transaction or subtransaction that made it, also before a retry. Counting every wait for a lock as idleness was rejected:
a block that waits for a long query on its second table would lose the first.

**Cost.** The rollback of such a savepoint reserves the remaining tables again.

**Test.** `test_rolled_back_truncation_releases_its_table` and `test_retry_does_not_deadlock_with_a_local_writer` in `tests/sql/ddl/test_waiting_writers.py`.
