# Idle time in a pipeline counted as statement time

**Found by:** The independent check of clients.

**Symptom:** A pause between two inserts gave 57014.

**Cause:** `is_sync_next` waits for the next message while the timer of `statement_timeout` runs.

**Fix:** The timer is suspended during that wait.

**Test:** `test_idle_time_in_a_pipeline_is_not_statement_time` in `tests/sql/transaction/test_statement_attempts.py`.
