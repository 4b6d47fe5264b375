# A server without peers stepped a running cluster's time

**Found by.** The independent check of the fix for [sole voters](sole-voter-steps-running-cluster.md).

**Symptom.** A server that had only tablets with one replica restarted with a wrong wall clock. The snapshots on the other servers expired.

**Cause.** Only a Raft peer could give a starting server the cluster's time.

**Fix.** A sole voter without a time campaigns only once the [other tablet servers](independent-clients-commit-out-of-order.md) have
answered, and takes theirs.

**Cost.** Its first election waits for 1 s if the masters are down, and for up to 2.5 s if a server is silent.

**Test.** `a_restarted_server_without_peers_takes_the_time_of_the_others` in `tests/scenario/client/cluster_time_test.cc`.
