# A statement of over 20 s never committed beside a writer of its rows

**Found by:** The independent check of the fixes. One of them caused it.

**Symptom:** Each retry blocked the other writer for 20 s, and the statement ended with 55P03.

**Cause:** The reservation of its keys ended before its next commit. Also, the other writer's next transaction took its
age from a clock reading made before the reservation, and so passed it once.

**Fix:** A reservation lasts for at least twice the previous attempt. With only that, the statement took three attempts
and the other writer timed out, so a transaction's age is now backdated by its reservation's duration. Dropping the
check of the whole row was rejected: it protects what the function read.

**Cost:** Other writers of those rows wait for the whole attempt, as for PostgreSQL's locks. If it outlasts their own
timeout, 30 s by default, they get 40003.

**Test:** `test_hot_row_does_not_starve_a_slow_statement` and `test_reservation_excludes_a_writer_that_was_idle` in
`tests/sql/transaction/test_statement_attempts.py`.
