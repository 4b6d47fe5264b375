# A table that was restored alone after a recovery repeated sequence values

**Found by.** The independent check of the late fixes to DDL.

**How it showed.** With a default such as `'INV-' || nextval('codes')`, a backup between a recovery of the masters and
`setval` restored the outdated counter.

**Cause.** Only an integer column shows which values are in use, and only the DDL log marked the recovery.

**Fix.** The manifest lists the sequences that tables used before the recovery. One that feeds another type is restored
as exhausted, with a notice. By reading, this misses a sequence that became a default only after the recovery, and a
backup of tables from a cluster that was itself restored with stopped sequences.

**Cost.** None.

**Test.** `test_backup_after_a_recovery_keeps_sequences_stopped` in `tests/cluster/test_recovered_restore.py`.
