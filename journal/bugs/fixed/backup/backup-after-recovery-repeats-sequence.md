# A backup of recovered masters restored outdated counters as valid

**Found by:** the fourth independent check of operations.

**Symptom:** After a recovery, `nextval` failed with 55000 as documented. In a cluster that was restored from a whole backup of that one, it
returned used values.

**Cause:** Only the source's masters knew the position of the recovery.

**Fix:** A backup marks the entries through that position, and the sequence IDs that they assign return no value until `setval`. The marks
pass into later backups. A restore of tables alone continues after the stored values, [if they are integers](tables-only-backup-after-recovery-repeats-sequence.md).

**Cost:** None.

**Test:** `test_backup_after_a_recovery_keeps_sequences_stopped` in `tests/process/cluster/test_recovered_restore.py`.
