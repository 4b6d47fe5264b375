# An aborted transaction kept the disks full

**Found by.** The independent check of the core.

**Symptom.** A `COPY` larger than the free space failed, and all tables then refused writes until `DROP TABLE`.

**Cause.** Only a flush removes staging files, and the staging had left no space for one.

**Fix.** [Staging stops](large-commit-fills-disks-and-blocks-drop.md) while there is still room for a flush. The files cannot
be deleted first, because a replay needs those that the last flush refers to.

**Test.** `test_a_transaction_that_does_not_fit_leaves_the_disk_usable`.
