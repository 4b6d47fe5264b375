# Moving reads discard views and clustered copies

**Found by.** The runs on [twelve machines](../../../results/twelve-machines.md), at bcb8da61 and 98dbc3a3.

**Symptom.** At 1,000 offered queries/s, the completed rate varied between 139 and 2,637 per second, and needed 50 s to pass 200. The portal completed about 150 a second.
In one run at 98dbc3a3, servers led between 0 and 88 tablets instead of 50, and each had built 31 to 80 views for five plans. Most servers were over half idle.

**Cause.** Views and clustered copies make a query 10 to 30 times cheaper, but only for the tablets that the server has lately read. Every move of reads therefore makes
some server the slowest one, for which each query waits. At bcb8da61 the clients moved them. At 98dbc3a3, servers declared themselves slow 38 times in 9 minutes.

**Fixed.** A server's own load [no longer moves reads](../../../design/stable-server-conditions.md), and scans [share the build of a view](../../../design/shared-view-builds.md).
From cluster version 7 on, [views are in the client](../../../design/client-views.md), and any replica supplies their changes. So a move of reads rebuilds no view.

**What remains.** Clustered copies are still per server. In 0.5.0, a server needed 15 to 25 s to copy the rows of its new tablets. Views now serve the frequent values, and
[the index suffices for the others](../../../design/indexed-rows.md#can-the-clustered-copies-go) once views hold about 1,000 customers. A restarted gateway has no views, so its scans need the copies meanwhile. That was not measured.

**Untried for the copies.**

1. Keep copies for the follower tablets too, one per leader, as [warm followers](../../../../docs/internals/tablet-server.md#warm-caches) do for pages. The copies of `full` would then need 2.4 GB per server.
2. Keep the rows of an absent tablet until their memory is needed, instead of for 256 scans.
3. Partition a copy by hash, so that several threads can extend it.

**Test.** The failovers of `tests/scenario/client/view_test.cc`. None for what remains: it is only a duration, which no test may assert.
