# One broken link failed requests with a timeout of 2 s

**Found by.** The simulator, in 20 seeds.

**Symptom.** Writes, reads and `open_table` timed out, often with `REPLICA_LAGGING` after a schema change.

**Cause.** A route changed after 1.5 to 1.75 s. The master's commands, repeated after 0.2, 0.6, 1.4 and 3 s, just missed that.

**Fix.** Ticks are 125 ms, a search starts after 5, and a relay is chosen 3 later. The master repeats a server's commands when its route
changes. All 20 seeds passed with only this change. One test read a metric at the instant at which the status changed, and now waits for the
pass that publishes it.

**Test.** `tests/scenario/master/broken_link_test.cc`, and the seeds in `tests/simulation/simulator_test.cc`.
