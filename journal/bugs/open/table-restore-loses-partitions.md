# A table that is restored alone lacks its partitions

**Found by.** The independent check of the operator's tools.

**Symptom.** `nyala restore DIR events` restores the ranges and their rows, but not the names that `PARTITION OF` gave them. A query of one gives 42P01, creating it again
42P17, and `DROP TABLE IF EXISTS` keeps its rows. A table without a key also loses its `version_column` option, and an unpopulated materialized view becomes an empty table.

**Cause.** These exist only in the statements of the DDL log, which such a restore omits.

**Workaround.** Name a range again with the `CREATE VIEW ... WITH (partition_bounds = ...)` statement that `pg_dump` writes for a partition.

**Planned fix.** Gateways list the partitions in `SqlObjectNames`, and a backup copies them. From cluster version 6, a restore passes them in the
table's `SqlRules.Details`, as it would the version column. The replay creates the views and revokes their default privileges. This was drafted, but not built or tested.

| Other option | Obstacle |
|---|---|
| Keep the partitions in the table's stored rules | Each new partition would log all earlier ones again |
| Add `CREATE VIEW` statements to the restore's log entry | Default privileges would expose the rows through the views |

**Test.** `tests/known_bugs/test_table_restore_loses_partitions.py`, an expected failure.
