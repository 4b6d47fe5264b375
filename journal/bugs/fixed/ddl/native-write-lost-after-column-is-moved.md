# A native write is lost while its column is moved

**Found by** the independent check of DDL and migrations.

**Symptom.** A write that waited for the commit of a copy and a `DROP COLUMN` was applied to the dropped column.

**Cause.** The commit raised the minimum schema version of writes for changed rules, but not for a dropped column.

**Fix.** It does so for a dropped column too.

**Cost.** Such writes wait until the tablet has the new schema.

**Test.** Only the timing-based script of the check has shown it. There is no deterministic test yet.
