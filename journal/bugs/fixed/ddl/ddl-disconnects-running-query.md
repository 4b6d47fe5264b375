# DDL on another gateway disconnected a running query

**Found by:** the independent check of reports and long queries.

**Symptom:** A query that called a volatile function, or ran after a savepoint, lost its connection instead of failing
with 40001.

**Cause:** PostgreSQL's recovery conflict is fatal in a subtransaction.

**Fix:** A running statement is cancelled instead, and the outermost hook changes the error to 40001
(`ddl/replay_conflict.cc`). `EXCEPTION WHEN OTHERS` does not catch a cancellation, and a wait for the cluster notices
it. After a savepoint, the client has 2.5 s to roll back.

**Test:** `tests/sql/ddl/test_replay_sessions.py`, `test_a_running_query_that_blocks_ddl_keeps_its_connection`.
