# CREATE TABLE on full disks delayed DROP TABLE

**Found by.** The independent check of the fixes.

**How it showed.** It was retried for 30 s under the gateway's DDL lock.

**Cause, fix and test.** See [new-tablets-on-full-disks-block-reads.md](new-tablets-on-full-disks-block-reads.md).
