# Dropping a range ends backups and change scans

**Found by** the independent check of operations, and the list of known issues.

**Symptom.** `nyala backup` fails after 20 restarts if drops or truncations recur faster than it saves the changes between them, since it [keeps what remains](../../design/incremental-backups.md). A change scan across a dropped range gives `SNAPSHOT_TOO_OLD`, so each consumer must reload the table.
Both are errors that the manual states, and neither gives a wrong result.

**Cause.** Such DDL deletes its tablets at once, whatever leases they have, and raises the table's one `earliest_snapshot`. The backup needs their rows, and the change scan their keys.

**Not attempted.** These were considered:

| Option | Obstacle |
|---|---|
| Keep leased tablets after their drop | It fixes both, but needs a read-only state of tablets, and routes by snapshot. A drop would then free no space for a consumer's whole retention |
| Make the DDL wait for a backup | It would stop all DDL of the gateway whose statement waits, and cannot help a consumer |
| Let a change scan ignore the drop | Its destination would silently keep the dropped rows |
| Let a scan continue in the ranges that remain | It helps only if the removed range was read first, and the routes do not say which ranges were replaced since a snapshot |
| Save the other tables at the first snapshot | The backup would no longer be one snapshot |

**Workaround.** To keep consumers, remove the rows with `DELETE`, and keep the range.

**Test.** `tests/known_bugs/test_removed_rows_end_backups_and_change_scans.py`.
