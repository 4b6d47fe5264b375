# A restarted sole voter stepped the time of a running cluster

**Found by.** The independent check of the core.

**Symptom.** One server restarted with its clock an hour ahead. Recent snapshots of all tables were then refused.

**Cause.** Its tablet with one replica elected itself before a peer's frame arrived, so the server took its own wall clock.

**Fix.** A sole voter waits for a peer's time, for at most one failure timeout after the start.

**Not covered.** A server without any Raft peer still starts from its wall clock.

**Test.** `a_restarted_single_voter_takes_the_time_of_its_peers` in `tests/scenario/client/cluster_time_test.cc`.
