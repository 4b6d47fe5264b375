# The main job at full size, with fast leader placement

**Questions.** Does [leaving a machine during its brownout](../design/brownouts.md) bring the latency near its limit on real machines? Do the cheaper lookups and the overload control carry 1,000 dashboard and 10,000 portal queries a second,
and then twice that? Do heavy queries still stop the dashboards? How long does a load by files take? What do a lost machine, a lost rack and their return cost?
One machine has neither the cores for 60 servers at these rates nor independent brownouts, and each request waits for all 60.
