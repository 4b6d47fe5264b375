# A query during a reload failed with 72000

**Found by:** the independent check of earlier leads.

**Symptom:** Half of the queries that overlapped with `TRUNCATE` and `INSERT` on another gateway failed with "snapshot too
old", which drivers do not retry.

**Cause:** The new tablets refuse the snapshot that the query had chosen, and the gateway reported that like expired history.

**Fix:** That refusal is 40001, unless the user chose the timestamp. The query is not restarted.

**Test:** `test_query_that_a_truncation_overtakes_can_be_retried` in `tests/sql/ddl/test_ddl_isolation.py`.
