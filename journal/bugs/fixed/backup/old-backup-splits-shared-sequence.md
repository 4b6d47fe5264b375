# A table from a 0.2.0 backup got a copy of its shared sequence

**Found by:** the second independent check of operations.

**Symptom:** Two tables shared a sequence. After one was restored by name, both got the same values.

**Cause:** Such a backup records no owners. The restore took every sequence for the table's own, and an owned sequence whose name
is taken gets a new one.

**Fix:** A sequence counts as the table's own if it has the name that PostgreSQL would generate for that table. Any other does so
only if the cluster lacks it and no other table of the backup uses it, as after a rename of the table.

A review found two mistakes in that. Any name with the table's prefix counted as generated, and now the column's name must follow.
A renamed table took the sequence of a new table with its old name, and repeated its own values. It now gets a copy if the owner is
not among the backup's users of that sequence.

**Cost:** A backup of chosen tables that omits a shared sequence's owner cannot be told from that case, and also gets a copy.
That was examined again, and stays. It needs a 0.2.0 backup without the DDL log, whose restore already requires `--sequence`. The backup and the cluster are the same in both cases:
the table's default names a sequence that another table owns. A copy repeats no value within either table, whereas sharing can repeat the table's own values.
To share it, advance the original with `setval`, and set the column's default again.

**Test:** `test_sequence_without_a_recorded_owner_stays_shared` in `tests/compatibility/test_stored_backups.py`.
