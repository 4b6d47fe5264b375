# A broken link had no relay with one replica

**Found by.** A lead from reading, reproduced in simulation.

**Symptom.** A client without a link to a server could not use its tablets, if all of them had one replica. Nor did the leading master's commands arrive.

**Cause.** Only a server's Raft peers were asked to relay, and only they agreed to.

**Fix.** For a server without peers, the leading master and every tablet server relay.

**Cost.** Such a client's traffic can pass through the leading master.

**Test.** `a_client_and_the_master_reach_a_server_without_peers` in `tests/scenario/master/broken_link_test.cc`.
