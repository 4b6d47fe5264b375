# A dump of a partition has no rows

**Found by** the independent check of the operator's tools.

**Symptom.** `pg_dump --table` of a partition succeeded without rows, which `DROP TABLE` then deleted.

**Cause.** A partition is [a view](../../../design/partition-of.md). pg_dump reads no view.

**Fix.** A dump with data gives 0A000 if it has not locked the table of a selected partition. Failing `pg_get_viewdef` would miss `--data-only`. A first version looked for the table among the selected relations, which include every parent.

**Test.** `test_dump_has_the_rows_of_a_partition_or_fails` in `tests/sql/ddl/test_partitions_as_tables.py`.
