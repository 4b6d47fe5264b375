# A slow deletion made a resend's outcome unknown

**Found by.** The simulator, in seeds 101010213 and 101018767 at baacf55.

**Symptom.** A producer's write was in flight during a `TRUNCATE`, and its resend had an unknown outcome. Nothing was applied twice.

**Cause.** The seeds' faults were the first suspect, but none is needed. A server reported a replica as absent while its drop was being synced,
and as dropped only afterwards. With two such reports, the masters took the majority for lost, and marked the drained tablet as undrained.

**Fix.** A server reports no change of a replica while it drops it. A full report, as to a new leading master, still omits the replica.

**Cost.** None.

**Test.** `slow_deletions_do_not_mark_a_tablet_as_undrained` in `tests/scenario/client/removed_records_test.cc`.
