# A statement reads rows from after its role's revocation

**Found by** the independent check of the core, in a recorded history with a slow server.

**Symptom.** A statement that was delayed before its first scan returned a row that was inserted after `REVOKE SELECT` had returned. With `pg_sleep`, a role could wait for as long as it liked.

**Cause.** PostgreSQL takes the snapshot and then checks the privileges. Here the first scan chooses the snapshot, after that check.

**Fix.** Once the snapshot is known, the statement checks its privileges again (42501), and that the same policies and functions apply to it (40001). Taking every snapshot at the start would cost a round trip, and a slow server could delay that too.

**Wrong guess.** The first version skipped the check unless the backend had counted an invalidation. Those of a table's privileges are not counted, so the original script still failed.

**Cost.** A statement that is running when its role loses access can fail, where PostgreSQL lets it finish. So can one under row security whose function is replaced meanwhile.

**Test.** `test_statement_with_a_late_snapshot` in `tests/sql/ddl/test_restricted_access.py`.
