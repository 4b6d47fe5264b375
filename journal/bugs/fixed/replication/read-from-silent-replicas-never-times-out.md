# A read from silent replicas never timed out

**Found by** the test of [a moved tablet](moved-tablet-is-unreachable-without-masters.md), when it ran without its fix.

**Symptom.** All replicas of a tablet had lost power. A scan without a `timeout` of its own was still waiting after 10 minutes, instead of failing after 30 s.

**Cause.** Only the failure of a tablet's latest call starts its timeout. A silent server's connection is closed after 10 s, and it then counts as responsive until
its next ping is overdue. So it got the tablet from the replica that had the latest call, just before that call failed, and so on in turn.

**Fix.** The read also times out once none of the tablet's replicas has answered anything for the timeout. Counting the failures of superseded calls was rejected:
another replica may meanwhile be working on a long scan.

**Cost.** None.

**Test.** `a_read_times_out_if_all_replicas_are_silent` in `tests/scenario/client/failover_test.cc`.
