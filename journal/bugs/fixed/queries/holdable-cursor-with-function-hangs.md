# DECLARE WITH HOLD hung with a volatile function

**Found by:** The independent check of commits.

**Symptom:** In autocommit mode the statement never returned, and could not be cancelled.

**Cause:** The cursor's portal was taken for that of an Execute message, so the backend waited for Sync.

**Fix:** A holdable cursor's portal is never an autocommit statement.

**Test:** `test_holdable_cursor_can_call_a_volatile_function` in `tests/sql/transaction/test_statement_attempts.py`.
