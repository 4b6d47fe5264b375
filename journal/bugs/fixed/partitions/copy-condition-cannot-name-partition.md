# The condition of `COPY` cannot name a partition

**Found by** the independent check of drivers.

**Symptom.** It gave 42P01.

**Cause.** A partition is [a view](../../../design/partition-of.md). The condition saw only the table's name.

**Fix.** The table's entry has the partition's name.

**Test.** `test_access_does_not_depend_on_the_owners` in `tests/sql/ddl/test_partitions_as_tables.py`.
