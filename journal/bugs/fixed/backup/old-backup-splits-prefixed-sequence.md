# A shared sequence with its table's prefix was copied

**Found by.** The independent check of the fixes.

**How it showed.** Two tables got the same values after a restore from a 0.2.0 backup.

**Cause, fix and test.** See [old-backup-splits-shared-sequence.md](old-backup-splits-shared-sequence.md).
