# A constraint error bypassed the function's handler

**Found by:** The independent check of commits.

**Symptom:** Of two overlapping calls of a function with `EXCEPTION WHEN unique_violation OR check_violation`, one
failed with that error at its commit.

**Cause:** `is_conflict` took no constraint failure for a conflict.

**Fix:** Any rejection of a row whose outcome was predicted is a conflict, except for its size. A duplicate key remains
23505 if the statement cannot be retried.

**Cost:** `COMMIT` reports 40001 instead of 23514, 23502 or 22003 in such a race.

**Test:** `test_handler_catches_a_violation_that_a_concurrent_write_causes` in `tests/sql/transaction/test_statement_attempts.py`.
