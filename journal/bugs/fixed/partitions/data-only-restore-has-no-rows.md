# `pg_restore --data-only` of a partition succeeded without rows

**Found by** the review of the fixes for partitions.

**Symptom.** `pg_restore --data-only --table PARTITION` exited with 0, and restored nothing.

**Cause.** A partition is [a view](../../open/partition-is-a-view.md), so the dump has no data entry with its name. pg_restore then sends only its settings, and no gateway can reject anything.

**Fix.** From cluster version 7 on, the gateway adds rows to five catalog queries of pg_dump. Each partition then has a *marker*: a sequence with its name, in the configuration of a built-in extension.
pg_dump omits the definition of such a sequence, and dumps its value as `SELECT setval('PARTITION', 1, true)`. That call fails unless the same restore has sent a `COPY`, `INSERT` or `TRUNCATE` of the table.

| Problem | Solution |
|---|---|
| A marker must follow the table's data | pg_restore orders the values of sequences after all table data, also with `--jobs` |
| A worker of `--jobs` gets the marker, and another the rows | The session with the rows holds a lock until it ends, keyed by the table and its `application_name`. The marker waits up to 10 s for one |
| `--inserts` of an empty table has no statement | The marker's value is then 0, which always passes |
| `--exclude-table-data` of the table, or `--table` without the partition | A partition gets no marker if more patterns have matched its table than it |

| Rejected option | Reason |
|---|---|
| A marker as table data | Entries are ordered by name, so it can precede the table's in one session |
| A row count or checksum in the marker | A whole restore into a table with rows has other counts, and the workers do not wait for each other's commits |
| The rows in the partition's entry, or in both | See the open bug |

**Cost.** Each failing marker takes 10 s. A restore whose workers reach different gateways, or whose target lacks the partition, reports an error although it has loaded the rows.
`pg_restore --table PARTITION` of a dropped view now needs `--schema-only`.

**What remains.** Earlier dumps have no markers. Nor has one whose `--table` patterns match the table more often than the partition. A marker passes while another restore of that table is connected.

**Test.** `tests/sql/ddl/test_partition_markers.py`.
