# A removed replica of a draining tablet kept its server waiting

**Found by.** The simulator, in seeds 720002442 and 810006521 at 7f2fcb07. Seed 344000438 of an earlier version had the same symptom.

**Symptom.** After a power loss and a wiped voter, tablets had no leader two minutes after the faults.

**Cause.** Those tablets needed `nyala trust-disk`, [as documented](../../open/limits-of-disk-checks.md). The simulated operator runs it only if every waiting
replica of a server waits for a server that is down. One did not: it had been removed from a split parent, so no leader would ever contact it.
The masters deleted such replicas only during the parent's retention, and then with the parent. That could not drain, because one of its commits had a leaderless participant.
Without the simulator, the server stayed unready and asked for `nyala trust-disk` for as long as that participant was down.

**Fix.** The masters also delete the removed replicas of a dropped tablet while it drains. Ignoring such replicas in `awaits_only_down_servers` was rejected,
because the simulator would then trust a member that lacks committed entries.

**Test.** `is_deleted_while_its_dropped_tablet_waits_for_a_participant` in `tests/scenario/client/split_test.cc`.
