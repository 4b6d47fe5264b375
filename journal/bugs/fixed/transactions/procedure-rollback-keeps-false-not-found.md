# A procedure committed a false row count after its ROLLBACK

**Found by.** The independent check of SQL.

**How it showed.** `UPDATE ...; IF NOT FOUND THEN ROLLBACK; INSERT ...` stored "insufficient funds" for a full account.

**Cause.** An autocommit statement skips a conflicting row and marks itself for a retry. The procedure's `ROLLBACK`
cleared that mark.

**Fix.** The mark lasts as long as the statement, so the next commit fails with 40001. A retry was rejected, because the
`ROLLBACK` makes the cursors of enclosing loops outlive the attempt.

**Cost.** Such a call gets 40001, as the manual says.

**Test.** `test_a_conflict_outlasts_the_rollback_of_a_procedure` in `tests/sql/transaction/test_repeated_statements.py`.
