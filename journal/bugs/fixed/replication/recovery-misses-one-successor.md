# A recovery found no survivor if only one successor of a missed split was lost

**Found by.** The author of [the fix for both successors](survivor-of-missed-split-is-deleted.md), by reading.

**Symptom.** A server had missed a split. One successor then moved, and the other lost its two other replicas. `nyala recover` said that no replica survives, although that server had the parent.

**Cause.** A restarted parent served until the masters split it again, and then created both successors from its older rows. Neither is safe beside a running successor.

**Fix.** The parent is restarted in a reserved recovery epoch. Applying that entry closes and splits it, so no crash can leave it serving. The split names no successors. The server creates
only those that the masters request, each with its own membership, and they request only those whose majority the command has given up.

A mark in the fence record would also have kept it from serving, but needs a check in every read and write.

**Cost.** None. It needs cluster version 6, as before.

**Test.** `a_recovery_creates_only_the_successor_that_is_lost` in `tests/scenario/master/split_survivor_test.cc`.
