# An autocommit function failed on a row without its own update

**Found by.** The independent check of clients and connectors.

**How it showed.** After a successful claim of a row, `SELECT ... INTO STRICT` of it raised P0002.

**Cause.** Another session had claimed the row. The attempt was bound to fail at its commit, but its error came first
and ended the retries.

**Fix.** See [the duplicate key](../transactions/conflict-surfaces-as-unique-violation.md).

**Cost.** None.

**Test.** `test_a_function_sees_its_update_or_is_retried` in `tests/sql/transaction/test_repeated_statements.py`.
