# `ALTER TABLE` on full disks made the table unreadable

**Found by.** The independent check of the core.

**Symptom.** After an acknowledged change of `history_window`, reads failed with 58000.

**Cause.** The leaders refused their own entry with the new schema version, and a tablet refuses reads of a newer version.

**Fix.** That entry may use the WAL's reserve, [as leases do](../backup/backup-fails-on-full-disks.md).

**Test.** `a_table_stays_readable_after_a_schema_change` in `tests/scenario/master/full_disk_test.cc`.
