# A partition is still a view for pg_restore and the parser

A dump stores a [partition](../../design/partition-of.md)'s rows as data of its table. So `pg_restore --table` of a partition restores no row,
and `--exclude-table-data` of one excludes none. Neither sends a statement that a gateway could reject. The rows stay in the dump.

`pg_partition_tree` lists no partition. These fail with another SQLSTATE than 0A000, before any hook runs: `GROUP BY` of a partition's key
with other columns, `ON CONFLICT ON CONSTRAINT`, the cast of its row to its table's type, and a query with `row_security = off` while its owner is subject to a policy.
An upsert that moves a row to another partition succeeds, where PostgreSQL rejects it.

A fix needs partitions that are tables in the catalog, behind a cluster version. It was not attempted.
