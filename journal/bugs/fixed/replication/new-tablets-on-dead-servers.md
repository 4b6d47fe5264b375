# New tablets were placed on long-dead servers

**Found by.** An independent check, as a lead. It was reproduced on the simulator.

**Symptom.** While one of three live servers restarted, a new tablet got its third replica on a server that had failed long before. Until
its repair, a reboot of another voter would have stopped it.

**Cause.** With too few live servers, placement took any that was down, in the order of their IDs.

**Fix.** It takes failed servers last. They remain candidates, so that a small cluster can create tables during an outage.

**Cost.** None.

**Test.** `a_new_tablet_prefers_a_restarting_server_to_long_dead_ones` in `tests/scenario/master/silent_witness_test.cc`.
