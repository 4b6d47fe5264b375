# A group had no leader while the voter with the longest log had damaged files

**Found by.** The simulator, with seeds 5001804 and 22653, once it no longer trusted every disk.

**Symptom.** After a power loss of all servers, two intact voters waited for `nyala trust-disk` although all three ran. Without any
reboot, a lagging voter and a damaged one elected nobody while the third was down.

**Cause.** Only the longest log can win: rebooted voters take its end as their vote floor, and its holder votes for no shorter one.
A replica without data could not campaign, and it gets a copy only from a leader.

**Fix.** Its log is intact, so after 3 s without a leader it campaigns. As leader it serves nothing and is not reported to the
masters. It steps down once its first entry has committed, or after 5 s. Another voter then has the log, wins, and offers it a copy.
It leads once per failure, so that the other damaged replicas still get to reopen their files.

Leaving a damaged voter's log out of the vote floor would have been smaller. But that log can be the only one with a write that a
restored voter had acknowledged.

A voter that lags behind the start of the damaged replica's log still needs the third voter.

**Cost.** If most replicas of a group are damaged, each of their leaderships delays the others' next attempt to open their files.

**Test.** `tests/scenario/master/log_transfer_test.cc`. The simulated operator no longer trusts disks because a replica is damaged.
