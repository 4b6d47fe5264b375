# Two kinds of autocommit statements were not retried

**Found by:** The independent check of commits.

**Symptom:** `COPY (UPDATE ... RETURNING) TO STDOUT`, and Execute followed by Close and Sync, failed with 40001.

**Cause:** Neither was recognized as a whole transaction.

**Fix:** `COPY` of a query that can write runs in a subtransaction, and its output waits in a file until the commit.
`is_sync_next` consumes Close messages, which take effect after the reply.

**Cost:** Such a `COPY` does not stream. `COPY TO PROGRAM` is still not retried, because the program would run twice.

**Test:** `test_copy_of_a_write_is_retried` and `test_statement_before_close_and_sync_is_retried` in
`tests/sql/transaction/test_statement_attempts.py`.
