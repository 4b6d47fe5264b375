# Consumers silently diverge after a recovery

**Found by.** The second independent check of the core in this release.

**Symptom.** After a recovery of the masters, a consumer missed a deletion, and its copy kept the row. By reading, a copy also keeps the rows that `nyala recover` discards.

**Cause.** Only the catalog has the end of a batch. Masters that have missed one choose a later end from the earlier position, in which an insertion and its deletion cancel.
A discarded write is no change at all.

**Fix.** **Open**, and not tested yet. `Catalog::record_recovery` should flag every consumer, and a higher recovery epoch of a tablet those of its table.
`open_change_batch` should then give `SNAPSHOT_TOO_OLD`. Until then, create each consumer again after a recovery, and reload its destination.

**Test.** `tests/known_bugs/test_consumer_continues_after_master_recovery.py`.
