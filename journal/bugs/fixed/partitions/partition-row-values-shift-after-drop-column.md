# Row values of a partition shift after a dropped column

**Found by** the independent check of the clients.

**Symptom.** A partition's row in a temporary table, a held cursor or a variable returned each later field from its predecessor's bytes.

**Cause and fix.** Those of [the stored `MERGE`](stored-merge-writes-other-column-of-partition.md). As in PostgreSQL, a conversion now gives 0A000 while a column has the row type.

**Test.** `test_row_values_outlive_a_dropped_column` in `tests/sql/ddl/test_partition_columns.py`.
