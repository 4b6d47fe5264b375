# A planned split delayed a truncation by a second

**Found by.** The simulator, in seed 813097552 near 3b9978b4, where a write with a timeout of 2 s failed without any fault.

**Cause.** The truncation also drops the planned successors, which have no replica. The masters conclude that only from two later heartbeats of their servers, and those came every 500 ms.

**Fix.** A server answers the command to drain a replica that it lacks with a heartbeat. The command is repeated after 200 ms, which causes the second one.
In the test, the truncation takes 264 ms of virtual time instead of 1,153 ms.
The seed [still fails](../../open/write-times-out-across-broken-link-and-truncate.md), because other delays precede this one.

**Test.** `a_planned_split_does_not_make_a_truncation_wait_for_periodic_heartbeats` in `tests/scenario/client/split_test.cc`.
