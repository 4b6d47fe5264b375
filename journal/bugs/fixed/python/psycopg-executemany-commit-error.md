# An error at the commit of a batch broke psycopg's connection

**Found by:** The independent check of clients.

**Symptom:** `executemany` raised an error without a SQLSTATE, and a later statement blocked.

**Cause:** All statements were reported as complete, and the error followed at Sync.

**Fix:** The last CommandComplete is kept until the next message or flush, and an error of the commit at Sync replaces
it. The proposal was to commit before the last reply, which needs a wait for the next message after every statement. A
client that asks for the reply with Flush still gets the error at Sync, as with a deferred constraint in PostgreSQL.

**Test:** `test_commit_error_of_a_batch_belongs_to_its_last_statement` in `tests/sql/transaction/test_statement_attempts.py`.
