# A read is rejected after a power loss in a new cluster (open)

**Found by.** The simulator, in seed 340421536, on a build shortly after 911a1572.

**Symptom.** All machines lost power 0.4 s after the cluster's first start. A read 5 s later failed with `SNAPSHOT_NOT_CONFIRMED`, "the snapshot precedes the return of a lost server",
although the timestamp tablet was never replaced. The snapshot was 125 ms below the server's adoption timestamp.

**Cause.** By reading, and not confirmed: the server had not saved the route of the first timestamp tablet before the power loss. `FenceStore::observe_timestamp_voters` then takes
the restarted server's clock as the adoption timestamp, which can be above the issued timestamps.

**Fix.** None was tried. A tablet without a predecessor may need no such bound, as after a damaged fence file, but a mistake there would let a read miss a commit.
