# A recreated table was empty at an earlier timestamp

**Found by:** the work on [swapped tables](../ddl/swapped-table-is-empty-at-earlier-timestamp.md).

**Symptom:** After `DROP TABLE t` and `CREATE TABLE t`, a read at a `nyala.snapshot_timestamp` at which the first table had
a row returned no rows, instead of 72000.

**Cause:** A transaction without writes has no commit timestamp, so its new table had no earliest snapshot.

**Fix:** A table that is created under a name from the DDL log begins above the cluster time that the masters know. An
acknowledged drop has raised that time above the writes of the dropped table. A table with a new name stays empty at all
earlier timestamps: that is correct, and a bound would refuse the latest snapshot of an idle table beside it.

That left two cases, in which the masters knew the old table's time only from the last heartbeat. If one transaction gives a
table's name to a new one, the old tablets now vote, so that it has a commit timestamp at which the new table begins. If an
earlier transaction has renamed the old table, the creation waits for a new heartbeat of every live server, for up to 2 s.

**Cost:** The leading master scans the DDL log once per created table. A creation under a renamed table's name takes up to 1 s
longer. `DROP TABLE t; CREATE TABLE t` in one transaction needs the old tablets, so a lost table must be dropped by itself.

**Test:** `tests/sql/read/test_table_history.py`.
