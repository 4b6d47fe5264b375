# EXECUTE ended the session after its commit

**Found by:** The independent check of commits.

**Symptom:** `RETURNING` a 10 kB value of a temporary table gave FATAL "cannot fetch toast data without an active
snapshot".

**Cause:** The stored results had TOAST pointers, and outlived the transaction.

**Fix:** They are detoasted as they are stored.

**Test:** `test_execute_returns_a_value_that_is_stored_out_of_line` in `tests/sql/transaction/test_statement_attempts.py`.
