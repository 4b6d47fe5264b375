# Power losses during a move left a tablet waiting for its disk check

**Found by.** The simulator, in seed 106004460 at 4a4eecc.

**Symptom.** All servers of a tablet lost power, several of them repeatedly, while it moved and injected faults had failed one replica. Two minutes after
all had returned, its replicas still waited for a disk check, and it had no leader.

**Cause.** A server connected only to the members of its replicas' own configurations. One voter had the configuration from before the move, and the new
voter had none. Each learned from a third replica's state response that it needed the other's, but the transport dropped their requests.

**Fix.** A server also connects to every member that a state response names, while the replica is unverified.

**Cost.** None outside a disk check.

**Test.** `src/replication/lifecycle/replica_verification_test.cc`. The seed passed with this change alone.
