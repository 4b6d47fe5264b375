# An altered partition is not locked

**Found by** the independent check of migrations.

**Symptom.** A rename, an export and a drop in one transaction lost a concurrent insert.

**Cause.** A partition is [a view](../../../design/partition-of.md). Writers of the table do not lock the view.

**Fix.** `ALTER TABLE` of a partition locks the table. So it also blocks the other partitions.

**Test.** `test_altered_partition_excludes_writers` in `tests/sql/ddl/test_partitions_as_tables.py`.
