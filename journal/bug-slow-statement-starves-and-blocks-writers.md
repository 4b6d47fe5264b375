# A statement of over 20 s never committed beside a writer of its rows

**Found by:** The independent check of the fixes. One of them caused it.

**Symptom:** Each retry blocked the other writer for 20 s, and the statement ended with 55P03.

**Cause:** The reservation of its keys ended before its next commit.

**Fix:** A reservation lasts for at least twice the previous attempt. Dropping the check of the whole row was rejected:
it protects what the function read.

**Cost:** Other writers of those rows wait for the whole attempt, as for PostgreSQL's locks, and time out if it outlasts
their own timeout.

**Test:** `test_hot_row_does_not_starve_a_slow_statement` in `tests/sql/test_statement_attempts.py`.
