# A dump after a recovery had an outdated sequence value

**Found by.** A reading of the fixes to backups, and repeated on real processes.

**How it showed.** After a recovery of masters that had missed the reservation of value 1, `pg_dump` wrote
`setval('numbers', 1, false)` beside a row with that value. `pg_sequences` read the same counter.

**Cause.** Only `nextval` checked whether the counter is older than the recovery.

**Fix.** Until `setval`, `pg_get_sequence_data` fails with 55000. `pg_sequence_last_value` warns and returns NULL, since
an error would keep `pg_sequences` from listing the sequences to set.

**Cost.** After a recovery, `pg_dump` of rows fails until the older sequences are set. `nyala backup` works.

**Test.** `test_stale_counter_cannot_be_read` in `tests/process/cluster/test_recovered_restore.py`.
