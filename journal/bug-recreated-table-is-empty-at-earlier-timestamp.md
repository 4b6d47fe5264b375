# A recreated table was empty at an earlier timestamp (partly open)

**Found by:** the work on [swapped tables](bug-swapped-table-is-empty-at-earlier-timestamp.md).

**Symptom:** After `DROP TABLE t` and `CREATE TABLE t`, a read at a `nyala.snapshot_timestamp` at which the first table had
a row returned no rows, instead of 72000.

**Cause:** A transaction without writes has no commit timestamp, so its new table had no earliest snapshot.

**Fix:** A table that is created under a name from the DDL log begins above the cluster time that the masters know. An
acknowledged drop has raised that time above the writes of the dropped table. A table with a new name stays empty at all
earlier timestamps: that is correct, and a bound would refuse the latest snapshot of an idle table beside it.

**Still open:** If the same transaction drops the first table, or if that was only renamed, the masters know its time only
from the last heartbeat. The timestamps between that and the creation still read as empty. An exact bound needs an answer
from the old tablets, without which a drop must work.

**Cost:** The leading master scans the DDL log once per created table.

**Test:** `test_recreated_table_refuses_the_snapshots_of_its_predecessor` in `tests/sql/test_table_history.py`, and
`tests/known_bugs/test_recreated_table_is_empty_at_earlier_timestamp.py`.
