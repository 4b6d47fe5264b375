# A table that was restored alone lacked its partitions

**Found by** the independent check of the operator's tools.

**Symptom.** `nyala restore DIR events` restored the ranges and their rows, but not the names that `PARTITION OF` gave them. A query of one gave 42P01, creating it again
42P17, and `DROP TABLE IF EXISTS` kept its rows. The table also lost its `NOT ENFORCED` foreign keys, and without a key its `version_column` option. An unpopulated materialized view became an empty table.

**Cause.** These existed only in the statements of the DDL log, which such a restore omits.

**Fix.** From cluster version 6, gateways list them for each table in `SqlObjectNames.table_objects`, and a backup copies that. A restore passes them in the table's rules, and the replay creates them.
It omits with a note a partition whose name is taken, a foreign key whose table is absent or has another key, and an unpopulated view.
A first version checked only that table's name, so the replay failed to create such a foreign key, without a note.

| Other option | Obstacle |
|---|---|
| Keep the partitions in the table's stored rules | Each new partition would log all earlier ones again |
| Add `CREATE VIEW` statements to the restore's log entry | Default privileges would expose the rows through the views |

**Cost.** Each DDL commit reads `pg_class` and `pg_constraint`, and sends the bounds of all partitions. Not measured. Earlier backups, and those before a gateway has seen the finalization, lack the objects:
name a range again with the `CREATE VIEW ... WITH (partition_bounds = ...)` statement that `pg_dump` writes for a partition.

**Test.** `tests/process/interchange/test_restore_table_objects.py` and `tests/compatibility/test_table_objects_before_finalization.py`.
