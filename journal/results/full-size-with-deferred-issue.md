# The main job at full size, with snapshots below the writes in flight

**Questions.** Does [a deferred issue](../design/deferred-issue.md) bring a query's latency near the echo's on machines with real brownouts, and what does it cost the writes?
Do the gateways now carry 1,000 dashboard and 10,000 portal queries a second, and where do their threads spend their time? What do commits wait for beside heavy queries? What does a lost rack cost?
One machine has neither the cores for 60 servers at these rates, nor independent brownouts, disks and links, and each request waits for all 60.
