# A retry skipped the rows that its aborted attempt had fetched

**Found by.** The independent check of clients and connectors.

**How it showed.** A function fetched keys from a `WITH HOLD` cursor and updated their rows. After a conflict, 10 rows
were silently left out. A retry also failed after `CLOSE` or `PREPARE`.

**Cause.** No rollback restores cursors or prepared statements.

**Fix.** A retry drops the statements that the attempt prepared. If the attempt moved or closed a held cursor, or
deallocated an earlier statement, the conflict is reported as 40001.

**Cost.** Those statements are not retried. A session with a held cursor lists its cursors before each autocommit write.

**Test.** `test_cursors_and_prepared_statements` in `tests/sql/transaction/test_repeated_statements.py`.
