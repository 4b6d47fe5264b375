# ROLLBACK TO dropped the check of a row that was still written

**Found by:** The independent check of commits.

**Symptom:** Update A; `SAVEPOINT`; write B; read A; `ROLLBACK TO`; write A from the value read. A concurrent increment
of A was lost.

**Cause:** A read check was dropped with any operation before it. The checks of a rolled-back `RETURNING` or `WHERE` on
A were dropped too.

**Fix:** Keeping the check would test the wrong value if the row was also written inside the savepoint. So `RowLocks`
remembers the least read timestamp of each subtransaction, and after its rollback the commit requires that the rows
which remain written are unchanged since then. The prediction of an unconditional write to a row that is already written
does not count as a read, so such increments still commute.

**Cost:** After such a rollback, a concurrent write to any row that was written before the savepoint gives 40001.

**Test:** `test_rollback_to_savepoint_keeps_the_protection_of_a_read` in `tests/sql/transaction/test_written_row_locks.py`.
