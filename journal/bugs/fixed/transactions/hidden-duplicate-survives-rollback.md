# A withheld duplicate was never reported

**Found by.** The independent check of the fixes. [One of them](conflict-surfaces-as-unique-violation.md) caused it.

**How it showed.** A function saw no error for an existing key, rolled its block back, and committed that conclusion.

**Cause.** The retry relied on the commit to refuse the row, which the rollback had removed.

**Fix.** Withholding the error marks the whole attempt as failed.

**Cost.** None.

**Test.** `test_a_rollback_does_not_hide_a_withheld_duplicate` in `tests/sql/transaction/test_repeated_statements.py`.
