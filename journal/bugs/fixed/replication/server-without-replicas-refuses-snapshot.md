# A server without replicas refused a valid snapshot

**Found by.** Simulator seed 83000007, once it no longer accepted `INVALID_ARGUMENT` after clock jumps.

**How it showed.** A scan failed with "timestamp is too far in the future".

**Cause.** The server had not yet compared its clock with any peer's, and its wall clock had gone back 54 minutes.

**Fix.** Such a server answers `REPLICA_LAGGING`, so the client tries another. A first attempt, which exempted only
requests for absent tablets, did not fix the seed.

**Cost.** None.

**Test.** `a_server_without_replicas_and_with_a_slow_clock_fails_no_scan` in `tests/scenario/client/clock_faults_test.cc`, which fails without the fix.
