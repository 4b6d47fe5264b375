# A native write is lost while its column is moved

**Found by** the independent check of DDL and migrations.

**Symptom.** A write that waited for the commit of a copy and a `DROP COLUMN` was applied to the dropped column.

**Cause.** The commit raised the minimum schema version of writes for changed rules, but not for a dropped column.

**Fix.** It does so for a dropped or renamed column and a renamed table too.

**Cost.** Such writes wait until the tablet has the new schema.

**Test.** `tests/sql/ddl/test_locks_between_gateways.py`. A validation reserves the table there, so that the write waits for the commit.
