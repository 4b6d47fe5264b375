# A read was rejected after a power loss in a new cluster

**Found by.** The simulator, in seed 340421536, on a build shortly after 911a1572.

**Symptom.** All machines lost power 0.4 s after the cluster's first start. A read 5 s later failed with `SNAPSHOT_NOT_CONFIRMED`, "the snapshot precedes the return of a lost server",
although the timestamp tablet was never replaced. The snapshot was 125 ms below the server's adoption timestamp.

**Cause.** By reading, since the seed no longer has that schedule: the server had not saved the route of the first timestamp tablet before the power loss. `FenceStore::observe_timestamp_voters` then takes
the restarted server's clock as the adoption timestamp, which can be above the issued timestamps.

**Fix.** A registration clears that bound whenever the masters report a placed tablet without a predecessor, which has started above the commits of every server.
It did so only after a damaged fence file. Until it has registered, such a server can still reject an earlier snapshot.

**Test.** `a_restart_without_a_saved_route_rejects_no_earlier_snapshot`, in `timestamp_tablet_test.cc`.
