# Updating a parent row did not serialize two transactions

**Found by:** The independent check of commits.

**Symptom:** Two transactions incremented one row, read a sum of bookings, and both inserted a booking that only one
could have in PostgreSQL.

**Cause:** A blind write has no lock and had no version check, even if other rows were read after it.

**Fix:** A scan that goes beyond the written keys makes `RowLocks` add version checks, at its timestamp, for the rows
that were written before it. A deleted row has no version, so for upserted keys it reads whether they exist at that
timestamp. This contradicted the statement that an upsert never conflicts; the right result wins, and the statement now
holds for writes that no query follows. One case of `test_commit_fails_exactly_if_a_result_no_longer_holds` (increment,
full scan, increment) therefore expects 40001, and its former expectation is tested with a read by key.
`test_write_random_sessions.py` compares generated pairs of transactions with a plain PostgreSQL server. What it found
beyond this fix is in [lock-without-change-is-unnoticed.md](../transactions/lock-without-change-is-unnoticed.md).

The first version failed a lone session with 40001 if the server of the written row had a clock 300 ms ahead: the
snapshot of another table was older than the row's last commit. The snapshot now covers the updated tables too, which
can add a round trip (`test_clock_offset_causes_no_conflict_with_an_earlier_commit`).

**Cost:** More 40001 for transactions that write a contended row and then query other rows. Each such row is also a
checked row.

**Test:** `test_writers_of_one_row_do_not_both_commit_after_reading_others` in `tests/sql/transaction/test_written_row_locks.py`.
