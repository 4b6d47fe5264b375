# A failed rewrite blocks a write of its own transaction

**Found by** the independent check of DDL and migrations.

**Symptom.** After a rollback to a savepoint, an `INSERT` waited for 30 s and failed with 58000.

**Cause.** The rollback forgot a table that the shared reservation still covered, so a second coordinator waited for it.

**Fix.** All tables count as reserved as long as the first one does.

**Cost.** None.

**Test.** `tests/sql/ddl/test_reads_during_rewrites.py`.
