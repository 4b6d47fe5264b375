# Truncated rows came back through an open transaction

**Found by:** the independent check of SQL commits.

**Symptom:** A transaction copied a row with `INSERT ... SELECT`, another gateway truncated the table, and the commit put the
copy into the new tablets.

**Cause:** A commit follows its tables to new tablets. That is a valid order only if the transaction has not read the old
ones.

**Fix:** A commit conflicts if both a table that it writes and a table that it has scanned lost tablets after that scan. An
autocommit statement is retried. The proposed lock in the replay would come after the truncation has taken effect, and would
fail blind writes that are right.

**Test:** `test_copy_of_truncated_rows_does_not_commit` in `tests/sql/ddl/test_ddl_isolation.py`.
