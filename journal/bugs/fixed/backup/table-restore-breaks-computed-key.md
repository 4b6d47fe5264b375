# A computed default failed or repeated values after a restore of its table

**Found by.** The independent check of the operator's tools, and the review of the fixes to backups.

**How it showed.** With `DEFAULT 2027000000 + nextval('numbers')`, every insert after the restore gave 22003. After a
recovery of the masters, such a default repeated values instead. An owned sequence that the default used through a
function was not restored.

**Cause.** The restore took the values of every integer column for those of its sequence. The rules had only the
sequences that a default names.

**Fix.** Only an identity or a plain `nextval` positions a sequence by its column. Others continue beyond their
reservations, or need `setval` after a recovery. The rules have every sequence that the table owns.

The review of this fix found that a sequence from 0.3.0 began at 1 if it was unused since a `RESTART`, whose value those
backups lack. Without a reservation, any integer column positions such a sequence, as before
(`test_restarted_sequence_of_a_computed_key_repeats_no_value` in `tests/compatibility/test_stored_backups.py`).

**Cost.** DDL on an owned sequence that no default names now changes the rules of its table.

**Test.** `test_computed_key_does_not_position_its_sequence` and `test_owned_sequence_needs_no_default` in
`tests/process/interchange/test_table_restore.py`, and `test_backup_of_tables_stops_the_sequence_of_a_computed_integer` in
`tests/process/cluster/test_recovered_restore.py`.
