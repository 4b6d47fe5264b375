# A retry read the currval of its aborted attempt

**Found by.** The independent check of clients and connectors.

**How it showed.** `SELECT add_child(currval(...))` stored a parent key that no row had.

**Cause.** No rollback restores `currval` and `lastval`.

**Fix.** A retry restores both. PostgreSQL alone holds those of a temporary sequence, so an attempt that reads one and
then calls `nextval` gives 40001.

**Cost.** None.

**Test.** `test_a_retry_has_the_first_current_value` in `tests/sql/transaction/test_repeated_statements.py`.
