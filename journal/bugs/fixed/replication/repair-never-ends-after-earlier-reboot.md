# A repair never ended on a server that had once rebooted

**Found by.** The independent check of operations.

**Symptom.** All servers rebooted, and the cluster was healthy again. When one died later, none of its 6 tablets was repaired. An
upgrade from 0.2.0 counted as such a reboot.

**Cause.** After a reboot, a new replica of an older tablet starts unverified, because the disk may be an image that has lost it.
It asked every voter, the dead one included, and the masters removed that voter only after the copy.

**Fix.** A replica is also verified by a leader that has committed its last configuration, in which the replica is no voter, if a
majority of the voters report no later term. All these responses follow the replica's start, so no later leader can count a
forgotten vote or acknowledgement, and this leader resets its match index. A confirmation round at the leader was proposed, but
the state responses are that round already. Exempting learners, or clearing the horizon, would let an image vote that has
forgotten its promotion.

The first version asked the leader again at each copy offer. An unverified tombstone never gets one, since it ignores the probe,
so a learner now repeats its requests twice a second.

**Test.** `a_server_that_has_rebooted_receives_the_replicas_of_a_dead_one` in `tests/scenario/master/repair_test.cc`;
`learner_with_dead_voter.txt`. In a quarter of the seeds with a spare server, the simulator ends with a reboot and a repair. It
used to run `trust-disk` on every node, which hid this bug.
