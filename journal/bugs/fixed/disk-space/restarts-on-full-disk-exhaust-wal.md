# Restarts on full disks used up the WAL

**Found by.** The independent check of storage.

**Symptom.** After about four rolling restarts, the servers no longer joined their groups, so reads and `DROP TABLE` failed.

**Cause.** Starts and elections take 4 KiB blocks from the preallocated segments, which on a lightly loaded server have 256 KiB.

**Fix.** The WAL keeps a reserve segment of 8 MiB, which it takes only on a full disk. The disk counts as full until the reserve
has been created again, so writes never use it up.

This moves [the limit](../../open/limits-of-full-disks.md) and does not remove it. Segments are released in order, and the oldest one needs a flush or a spill, so the
reserve cannot be recycled without free space.

**Cost.** 8 MiB for each server.

**Test.** `restarts_continue_in_the_reserve` in `tests/scenario/master/full_disk_test.cc`, with 20 rolling restarts.
