# Voters that joined after a directory had moved accepted its old copy

**Found by.** The work on [lineages](old-copy-on-first-machine-loses-writes.md), as a limit of that fix.

**Symptom.** Two of five voters were replaced while the moved server was down. It later acknowledged 100 rows while those two were
down. They then elected a leader with its old copy, and the rows were lost. This was shown on the simulator.

**Cause.** A server learned a lineage only from its owner.

**Fix.** While a member of one of its groups is down, a server sends that member's lineage to its peers, every 2 s and before it
promotes a learner.

The promotion did not wait until the learner had stored it, which [lost rows too](voters-without-disk-generation-accept-old-copy.md).
A [lost `witness` file](../timestamps/lost-witness-file-admits-old-copy.md) had the same effect.

**Cost.** One small message to each peer every 2 s, while a server that has ever rebooted is down.

**Test.** `an_old_copy_is_rejected_by_voters_that_joined_after_the_move` in `tests/scenario/master/disk_evidence_test.cc`.
