# `nyala recover` fenced the tablet that it had restarted

**Found by** the review of [the guard for missed ranges](table-serves-without-missed-range.md).

**Symptom.** After a recovery of the masters, `nyala recover --accept-data-loss` printed "Recovered", but the tablets stayed leaderless until the command was repeated.
That happened in a few runs in a hundred, and in every run with 20 ms per write on the survivor's disk.

**Cause.** The command repeats its request until each tablet has a leader. Recovered masters fence a tablet's groups below the epoch of its restart.
A request that arrived after the survivor had reported its new term, and before it led, planned another restart and so fenced the first one. The report of the leader then cancelled the second restart.

**Fix.** The masters plan no restart if the survivor is at an epoch that the fence admits and the catalog lacks, and has an uncommitted membership or is the only voter. The command keeps waiting for it.
A first attempt tested only for the single voter, and failed: a replica reports its committed membership.

**Test.** `a_repeated_request_does_not_fence_a_restarted_tablet` in `tests/scenario/master/recovered_catalog_test.cc`.
