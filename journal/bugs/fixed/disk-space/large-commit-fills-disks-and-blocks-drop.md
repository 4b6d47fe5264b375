# A committed transaction filled the disks and stopped the cluster

**Found by.** The independent check of storage.

**Symptom.** 300 MB fitted in the WAL and the staging files of 760 MiB disks, but not also in the table. Reads and the writes of
other tables timed out, and `DROP TABLE` freed nothing.

**Cause.** Nothing checked the space before the commit. The execution filled the write buffers, which suspends the entries of all
tablets.

**Fix.** Raft frames carry the free space. A leader refuses a staged chunk unless a majority has room for all that is staged on
its server, plus a margin of 64 to 128 MiB.

The space is not reserved. If other writes or programs take it before the end of the execution,
[a drop skips the pending rows](executing-commit-blocks-drop.md).

**Cost.** The check uses the uncompressed size, so it refuses some transactions that would have fitted.

**Test.** `test_a_transaction_that_does_not_fit_leaves_the_disk_usable`.
