# A table that was restored alone after a recovery repeated sequence values

**Found by.** The independent check of the late fixes to DDL.

**How it showed.** With a default such as `'INV-' || nextval('codes')`, a backup between a recovery of the masters and
`setval` restored the outdated counter.

**Cause.** Only an integer column shows which values are in use, and only the DDL log marked the recovery.

**Fix.** The manifest lists the stopped sequences. One that feeds another type is restored as exhausted, with a notice.

The first fix took that list from the table definitions in the log before the recovery. A reading found, and a test
repeated, that this missed a sequence that became a default only afterwards. It also missed a backup of tables from a
cluster that was itself restored with stopped sequences. Now a table's rules have the two fields by which `nextval`
decides, so the list needs no log.

**Cost.** None.

**Test.** `test_backup_after_a_recovery_keeps_sequences_stopped` and
`test_backup_of_tables_stops_a_sequence_that_became_a_default_later` in `tests/process/cluster/test_recovered_restore.py`.
