# ALTER TABLE without effect does not exclude writers

**Found by** the independent check of DDL and migrations.

**Symptom.** A migration that began with `DROP CONSTRAINT IF EXISTS` copied rows, missed a concurrent write, and committed.

**Cause.** A read counted as locked only with pending DDL, and only a commit with DDL checks tables.

**Fix.** The lock alone decides, also one on a view of the table. A transaction with writes and such a read adds a change without effect at its commit.

**Cost.** That commit needs the masters, and adds an entry to the DDL log.

**Test.** `tests/sql/ddl/test_locks_between_gateways.py`.
