# A swapped table was empty at an earlier timestamp

**Found by:** the independent check of SQL commits.

**Symptom:** After a copy and swap, a read at an earlier `nyala.snapshot_timestamp` returned no rows and no error.

**Cause:** A new table served timestamps from before its creation.

**Fix:** A table that a transaction with writes creates refuses snapshots before its commit timestamp. The session that had
committed it still returned no rows, because its client kept the staged definition, which has the same version; a later
earliest snapshot now replaces that too. A table that is created by itself has no commit timestamp, and is empty before its
first write, unless [it reuses a name](../queries/recreated-table-is-empty-at-earlier-timestamp.md).

**Test:** `tests/sql/read/test_table_history.py`.
