# A recreated table is empty at an earlier timestamp (open)

**Found by:** the work on [swapped tables](bug-swapped-table-is-empty-at-earlier-timestamp.md).

**Symptom:** After `DROP TABLE t` and `CREATE TABLE t`, a read at a `nyala.snapshot_timestamp` at which the first table had
a row returned no rows, instead of 72000.

**Cause:** A transaction without writes has no commit timestamp, so its new table has no earliest snapshot.

**Not fixed:** No code was tried. The masters know the cluster time only from heartbeats, so a bound from it would still
admit the timestamps of the last writes before the drop. An exact bound needs a timestamp from the tablets for every
creation, and must leave the snapshots of backups and of `REPEATABLE READ` usable.

**Test:** `tests/known_bugs/test_recreated_table_is_empty_at_earlier_timestamp.py`.
