# Moving reads discard views and clustered copies

**Found by.** The runs on [twelve machines](../../results/twelve-machines.md), at bcb8da61 and 98dbc3a3.

**Symptom.** At 1,000 offered queries/s, the completed rate varied between 139 and 2,637 per second, and needed 50 s to pass 200. The portal completed about 150 a second.
In one run at 98dbc3a3, servers led between 0 and 88 tablets instead of 50, and each had built 31 to 80 views for five plans. Most servers were over half idle.

**Cause.** Views and clustered copies make a query 10 to 30 times cheaper, but only for the tablets that the server has lately read. Every move of reads therefore makes
some server the slowest one, for which each query waits. At bcb8da61 the clients moved them. At 98dbc3a3, servers declared themselves slow 38 times in 9 minutes.

In 13 of 14 sampled reports, the worker probe had recurring waits of 46 to 126 ms, and a typical one below 3 ms. The probable reason is the server's own work:
a tick counts as busy only from 60% utilization, which a burst of misses of 50 ms does not reach. A server that gains leaderships then declares itself slow, and passes them on.
CPU time that other tenants took may contribute. Neither was isolated.

**Untried.**

1. Subtract from a probe's wait the CPU time per thread that the process used during it.
2. Keep views and copies for the follower tablets too, one per leader, as [warm followers](../../../docs/internals/tablet-server.md#warm-followers) do for pages.
3. Let the scans of a plan wait for its view while that is being built, and build it on all threads. Now they compete with the one build task.

**Test.** None. On one machine, a server has a tenth of the rows, and a miss is that much cheaper.
