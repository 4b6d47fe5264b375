# A table swap lost the writes of another gateway

**Found by:** the independent check of SQL commits.

**Symptom:** An `INSERT` and an `UPDATE` that were acknowledged between the copy and the commit of a swap were gone.

**Cause:** That of [the table rebuild](../sql-writes/table-rebuild-loses-concurrent-writes.md), which also has the fix and its cost.

**Test:** `test_rebuild_fails_after_a_concurrent_write` in `tests/sql/ddl/test_ddl_isolation.py`.
