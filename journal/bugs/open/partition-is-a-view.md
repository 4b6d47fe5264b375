# A partition is still a view for pg_restore and the parser

A dump stores a [partition](../../design/partition-of.md)'s rows as data of its table. So `pg_restore --table` of a partition fails,
[also with `--data-only`](../fixed/partitions/data-only-restore-has-no-rows.md), and `--exclude-table-data` of one excludes no row.

`pg_dump --table PARTITION --section=pre-data` gives 0A000, because it sends the same queries as a dump with data. `--schema-only` works.

## Options for the dump

A gateway could show pg_dump a partition as a table, which gives it an entry with data. These were worked out from the source of pg_dump, and not built.
An entry has one name, and a worker of `--jobs` sends the same statements as a run that selects only its entry. So a gateway cannot know what else is being dumped or restored.

| The rows are in | Obstacle |
|---|---|
| The partition's entry, as in PostgreSQL | `pg_dump --table` and `pg_restore --table` of the table would silently lose the rows that they have in 0.5.0. A dump without rows is worse than a restore that can be repeated |
| Both entries | Every dump doubles. A whole restore loads both at once, in two sessions, into a table that has no key yet, so each row would need an identity that `COPY` and `--inserts` do not carry |
| The table's entry, and the partition's is a marker that fails | As table data, it would also fail in every whole restore with `--jobs`. As the value of a sequence it comes last, and that was built |

## Other differences

`pg_partition_tree` lists no partition. These fail with another SQLSTATE than 0A000, before any hook runs: `GROUP BY` of a partition's key
with other columns, `ON CONFLICT ON CONSTRAINT`, the cast of its row to its table's type, and a query with `row_security = off` while its owner is subject to a policy.
An upsert that moves a row to another partition succeeds, where PostgreSQL rejects it.

A fix needs partitions that are tables in the catalog, behind a cluster version. It was not attempted.

**Test.** `tests/known_bugs/test_pre_data_dump_of_partition.py` has the 0A000.
