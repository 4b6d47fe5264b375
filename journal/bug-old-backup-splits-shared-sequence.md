# A table from a 0.2.0 backup got a copy of its shared sequence

**Found by:** the second independent check of operations.

**Symptom:** Two tables shared a sequence. After one was restored by name, both got the same values.

**Cause:** Such a backup records no owners. The restore took every sequence for the table's own, and an owned sequence whose name
is taken gets a new one.

**Fix:** A sequence counts as the table's own if it has the name that PostgreSQL would generate for that table. Any other does so
only if the cluster lacks it and no other table of the backup uses it, as after a rename of the table.

**Cost:** None.

**Test:** `test_sequence_without_a_recorded_owner_stays_shared` in `tests/compatibility/test_stored_backups.py`.
