# A repeated key in a truncated table crashed the gateway

**Found by.** The independent check of the fixes. [One of them](../transactions/conflict-surfaces-as-unique-violation.md) caused it.

**How it showed.** SIGSEGV for an `INSERT ... SELECT` from a function that writes.

**Cause.** A duplicate within one batch was taken for a stored row, and looked up in a table that had no stored rows.

**Fix.** A key that the batch has inserted counts as the transaction's own.

**Cost.** None.

**Test.** `test_a_repeated_key_in_a_truncated_table` in `tests/sql/transaction/test_repeated_statements.py`.
