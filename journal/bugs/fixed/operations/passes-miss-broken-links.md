# The masters' metrics missed under-replicated tablets

**Found by.** The review of 33d8114e. A patched simulator repeated each of about 240,000 passes of 400 seeds over all tablets, and compared the plans.

**Symptom.** The commands and the replica index never differed. The tablets' health did in about 1,000 passes, and in some the count of under-replicated tablets was 0 instead of 14.
That count sets a metric, and lets servers remove their suspect data. `nyala status` computes its own.
About 200 catalog updates differed, mostly by an expansion that was left to the sweep, as designed.

**Cause.** A server's tablets were examined when it got its first broken link to a running server. So a pass missed a second link, and the links to a dead server that still counted as live.

**Fix.** Any change of a server's broken links selects its tablets.

**Test.** `counts_the_tablets_of_a_dead_server_before_its_liveness_timeout` in `tests/scenario/master/status_test.cc`.
