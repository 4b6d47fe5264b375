# A backup without admin credentials failed after a recovery

**Found by.** The independent check of the last fixes.

**How it showed.** After any recovery of the masters, `nyala backup --tables-only` with read-only credentials gave
`PERMISSION_DENIED`.

**Cause.** [The list of stopped sequences](tables-only-backup-after-recovery-repeats-sequence.md) came from the DDL
log. No release has it.

**Fix.** The list comes from the tables' rules, which all credentials can read.

**Cost.** None.

**Test.** `test_backup_after_a_recovery_keeps_sequences_stopped` in `tests/process/cluster/test_recovered_restore.py`.
