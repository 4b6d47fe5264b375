# A dropped column breaks the views of a partition

**Found by** the independent check of migrations.

**Symptom.** Views with a join, and pg_dump, failed with XX000.

**Cause.** A partition is [a view](../../../design/partition-of.md). A stored join lists unused columns without a dependency, and the partition's columns are renumbered.

**Fix.** Columns [keep their numbers](stored-merge-writes-other-column-of-partition.md). The first fix removed those columns from the stored joins, which missed other holders of the numbers. Parsing the queries again could have run users' code as a superuser.

**Test.** `test_joins_of_a_partition_outlive_a_dropped_column` in `tests/sql/ddl/test_partitions_as_tables.py`.
