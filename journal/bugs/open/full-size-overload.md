# Heavy queries and the portal load stop dashboards at full size (open)

**Found by.** [Two runs](../../results/full-size-with-brownouts.md) of the main job on 60 overcommitted machines, whose data exceeded their memory.

**Symptoms.** No snapshot was stale, and no write failed.

- Beside two distinct counts, a join and a sort, the p99 of 250 dashboard queries a second rose from 1.7 to 11 s, and that of writes from 0.8 to 5.9 s.
- With 1,000 dashboard and 10,000 portal queries a second, 58 a second completed. Most failures were rejections, but other queries waited for up to 133 s, and over 1,300 timed out.
- A gateway that lost 60% of its CPU time stalled its queries for 12 s. Another query timed out after a minute of waiting for a server that was idle.

**Cause.** On 12 servers, dashboards [waited for the memory of the heavy queries](../../design/background-transfers.md), and for full links. Both are fixed, which was not enough on 60. [The governor](../../design/heavy-work-governor.md) has since ended the delay by heavy queries.
The rest is not traced. The record of the run names the suspects.

**Fix.** [Overload control in the client](../../design/overload-control.md) rejects the excess lookups in the simulator.

**Test.** None. `permit_test.cc` and `heavy_neighbor_test.cc` cover the fixed causes.
