# A backup failed on full disks

**Found by.** The independent check of storage.

**Symptom.** `nyala backup` to another disk ended with `DISK_FULL`, although scans worked.

**Cause.** Its snapshot lease is a log entry, which a full server refused.

**Fix.** Leases may use the first half of the [WAL's reserve](../disk-space/restarts-on-full-disk-exhaust-wal.md). Each server says in its
frames when that is gone, so the rest stays for elections and deletions.

**Test.** `test_a_backup_reads_from_a_full_disk`.
