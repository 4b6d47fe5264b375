# An open cursor crashed the gateway at the commit

**Found by:** The independent check of reports.

**Symptom:** A function that wrote and left a cursor open on a table with `ON COMMIT DELETE ROWS` caused a PANIC.

**Cause:** `commit_function_writes` ran the `ON COMMIT` actions while cursors were open.

**Fix:** It first closes the transaction's cursors. PostgreSQL's `PreCommit_Portals` cannot be used, because it also
strips the portal that is still running.

**Test:** `test_commit_closes_cursors_before_on_commit_actions` in `tests/sql/transaction/test_statement_attempts.py`.
