# A sole voter served from an image that its boot record refuted

**Found by.** The independent check of the limits that the journal and the manual admitted.

**Symptom.** After a kill and a restore, a table with one replica had 0 of 100 rows, and a sole master repeated sequence values.

**Cause.** A boot record ahead of the WAL was treated like none. The replica then asked its other voters, of which it had none.

**Fix.** Such a disk is *refuted*. The identity stores that as soon as the WAL is open, and then each replica record, because a
restart overwrites the boot record and a reboot erases it. It also applies to the tablets that the image lacks, which the masters
would create again, empty. A refuted voter waits for the operator while the refuted voters are a majority. The record of another
directory is ignored, so that a copy of a cluster starts beside its original.

**What no fix can cover:** an image that is restored across a reboot, and is so recent that no other server has recorded a later
position. The disk and every message are then those of a power loss at the time of the image, after which a sole voter must serve.

**Cost.** A sole voter, or a whole cluster, that is restored in place without a reboot needs `nyala trust-disk`. Moving a data
directory counts as a reboot.

**Test.** The first three tests of `tests/scenario/master/disk_evidence_test.cc`.
