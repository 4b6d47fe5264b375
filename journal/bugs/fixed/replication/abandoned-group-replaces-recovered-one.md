# An abandoned group replaced the recovered one

**Found by.** Reviews of the fix for [unknown abandoned servers](abandoned-unknown-servers-return.md), as leads. Each was then
reproduced in the simulated cluster.

**How it showed.** Recovered masters had missed that two servers became a tablet's majority, so `nyala recover` did not abandon them.
They returned, and the rows from after the recovery were lost. The check at their registration missed three cases:

- They had only been cut off, so they did not register.
- The masters had been recovered twice, the second time from an image older than the first recovery. That repeated `recovery_count`.
- One had discarded its replica. Its tombstone voted for the other one, which reached no master, and got a new copy from it.

If the survivor was a member of their group, they also learned its term from it, elected a leader in the next one, and it followed them.

**Cause.** Memberships were ordered by their log index alone, and the abandoned group's can be the higher.

**Fix.** A recovery already added 1,000,000 to the term. The quotient is now the *recovery epoch*, and the masters order memberships by
epoch and then by index. They delete the replicas of non-members from earlier epochs, and add no learner that still has one, since it
would keep its diverged entries. A restarted replica reports an early membership, so a lower index is recorded only from a leader whose
log has no later one. That also lets masters adopt a `nyala recover` that they have missed. In Raft, a non-member from an earlier epoch gets no answer.

Raising the vote floor of a discarded replica to the new epoch was rejected: if the survivor dies before it is forced, no log ever reaches that floor.

**Two more bugs from the same tests.**

- A surviving learner is recorded as one until its first report as the sole voter. If it restarted before that without its `witness` file,
  the registration refused it, and with it the only copy. The catalog now names the survivor, and exempts it.
- A tombstone refuses copies from before its removal, by index. After a plain `nyala recover` from a lagging survivor, it refused the
  recovered group, and the repair waited. It now forgets that index in a new epoch.

**Limits.** The abandoned group [serves old routes](unreachable-witnesses.md) until it reaches a master. By reading, one of its
servers that reboots and starts without the masters still learns the term from the check of its disk, and two recoveries of one tablet
from different survivors can have the same epoch. Both fall back to the order by index. A repeated `recovery_count` can still make a
master stop with "the masters' disks are older", until it is recovered again. A replica that has only learned the term
[is now deleted too](removed-replica-rejoins-with-diverged-log.md).

With 5 of 101 values of `--gtest_random_seed`, such as 69, `do_not_replace_the_recovered_group_after_a_partition` times out in its first
write to the recovered tablet. Seed 42 did so before the fix too. Two of the three servers with replicas are cut off at that time, which
[stops writes](../timestamps/healthy-tablet-refuses-writes-without-masters.md). A trace of seed 42 confirmed it: the survivor's lease ends when the two
abandoned servers leave its list of witnesses.

**Cost.** A second surviving replica is always copied again.

**Test.** `MissedMembersTest`, `an_abandoned_group_does_not_depose_the_survivor`,
`a_surviving_learner_keeps_its_replica_without_its_witness_file` and `a_recovered_tablet_is_copied_to_a_tombstone_of_its_abandoned_group`
in `tests/scenario/master/recovered_catalog_test.cc`; `test_recovered_masters_adopt_a_missed_recovery_of_a_tablet` in `tests/process/cluster/test_recovered_catalog.py`.

## Closed in 0.5.0

The [fence record](../../../design/fence-record.md) names each recovered tablet with its recovery epoch, before the survivor restarts. Any server that learns it deletes a replica of the
earlier epoch, which replaces the check at registration. A replica whose term is a whole recovery ahead of its log does not campaign, since a disk check can
adopt the term before the record arrives. Test: `AbandonedGroupTest` in `tests/scenario/master/recovered_catalog_test.cc`.

Equal epochs were then reproduced: recovered masters had missed one recovery, used another survivor, and the first group's new members replaced the second group.
Recovered masters now start at 1,000 times `recovery_count`. Counting on from the fence record failed, because masters that were never recovered add no tablets to it.
Test: `a_recovery_from_a_second_survivor_fences_the_missed_first_one`.
