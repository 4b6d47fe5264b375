# A renamed table was restored with another table's sequence

**Found by.** The independent check of the fixes.

**How it showed.** It repeated its own values after a restore from a 0.2.0 backup.

**Cause, fix and test.** See [old-backup-splits-shared-sequence.md](old-backup-splits-shared-sequence.md).
