# Consumers silently diverged after a recovery

**Found by.** The second independent check of the core in this release.

**Symptom.** After a recovery of the masters, a consumer missed a deletion, and its copy kept the row. After `nyala recover`, a copy kept the rows that the table had lost.

**Cause.** Only the catalog has the end of a batch. Masters that had missed one chose a later end from the earlier position, in which an insertion and its deletion cancel.
A discarded write is no change at all.

**Fix.** A recovery of the masters invalidates every consumer, and the restart of a tablet from a survivor those of its table. `open_change_batch` then gives `SNAPSHOT_TOO_OLD`,
for which the manual already has a procedure.
The first version set the flag only from cluster version 6 on, and a review showed that a recovery before the finalization then went unnoticed for good.
The second [set it at any version](consumer-flag-diverges-before-finalization.md).

The tablets' leases could show that the masters have missed no batch, but not whose batch a lease is, and a missed lease may have expired.

**Cost.** Each consumer reloads after such a recovery, even if nothing was lost.

**Test.** `test_older_consumers_must_reload` in `tests/process/cluster/test_recovered_catalog.py`, and `tests/scenario/client/tablet_recovery_test.cc`.
