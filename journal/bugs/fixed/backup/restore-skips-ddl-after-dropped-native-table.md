# A restore skipped DDL after a native table was dropped

**Found by:** the independent check of the operator's tools.

**Symptom:** After `sales.orders` had been restored by name and dropped natively, a whole restore exited with 0, and its
tables in `sales` were missing from SQL.

**Cause:** Gateways create a schema for a native table, and sequences for a restored one, and those outlast the table.
The backup's `CREATE SCHEMA` then failed, and so did its owner's statements.

**Fix:** Gateways drop those objects before they replay the backup's log. The cluster has no table and has run no SQL
DDL, so nothing else can exist. The entry has a flag for it, because an old log may go on to use such a schema.

**Test:** `tests/process/interchange/test_restore_history.py`.
