# An EXCEPTION clause prevented the retry after a conflict

**Found by.** The independent check of the fixes.

**How it showed.** A function with a handler for another error still [missed its own
update](../sql-writes/function-misses-own-update.md).

**Cause.** PL/pgSQL rolls the block back before it raises the error again, which left no rows to ask about.

**Fix.** A read that finds a buffered operation inapplicable [marks the
attempt](conflicting-update-reports-no-row.md). An error that only a check would explain is still reported if its
block is rolled back first.

**Cost.** None.

**Test.** `test_a_function_sees_its_update_or_is_retried` in `tests/sql/transaction/test_repeated_statements.py`.
