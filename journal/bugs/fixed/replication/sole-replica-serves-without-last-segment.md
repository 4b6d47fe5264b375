# A sole replica served without its newest WAL segment

**Found by.** The independent check of the limits that the journal and the manual admitted.

**Symptom.** The table had 35 of 60 acknowledged rows.

**Cause.** A missing last segment looks like a shorter log, and a [sole voter ignored the boot
record](restored-sole-voter-loses-writes.md) that showed the loss.

**Fix.** The same: the disk is refuted, and the replica waits.

**Test.** `test_a_single_replica_without_its_last_wal_segment_does_not_serve` in `tests/process/python/test_old_disks.py`.
