# A rewrite through a temporary table lost writes

**Found by:** the review of the fixes to DDL.

**Symptom:** `CREATE TEMP TABLE ... AS SELECT; TRUNCATE; INSERT ... SELECT` lost a row that another gateway wrote after the
`TRUNCATE` statement.

**Cause:** [The first fix](table-rebuild-loses-concurrent-writes.md) took only a read by a write statement for a copy.
Rows can also pass through a temporary table, a function or the client.

**Fix:** When a transaction removes or renames a table that it has read, it takes a snapshot. If it commits any write, the
table must be unchanged since then, which is what the lock ensures in PostgreSQL. The same holds for any `ALTER TABLE` after
a write statement has scanned the table.

**Cost:** One round trip at such a statement, and 40001 for `SELECT; TRUNCATE; INSERT` while others keep writing the table.

**Test:** `test_rebuild_fails_after_a_concurrent_write` in `tests/sql/ddl/test_ddl_isolation.py`.
