# Hedging early, and followers that are ready

**Problem.** A scan reissued a slow server's tablets after 100 ms plus a tick of 25 ms, which is above the whole latency target. Each PostgreSQL backend learned
of a slow server by itself. And the replicas that took over had cold caches: after `kill -9`, `all_time` took 4 s.

## Hedging

A call is now slow at three times the median latency, and at least 15 ms above it. One timer per scan fires then. The two constants were reasoned, and
not tuned: a follower needs one more round trip than the leader, and a leader turns to its other follower after 10 to 20 ms.

Lowering the threshold alone would have done harm. A server's partial result covers all of its tablets, and its tablets are reissued to about ten peers. The first peer's
response voided the original call, and the scan then waited for the slowest of the ten.

| Option | Result |
|---|---|
| Partial results per tablet | 50 times the bytes for every aggregate |
| Hedge to one server | No peer has all tablets of another |
| **Hold the hedges' responses until all have arrived** | The scan takes the earlier of the original and the group. The race ends early if one of its servers is silent |

A hedge helps when a server's threads or its link to the client are slow. It cannot help when the leader's event loop is stalled, because a follower needs the leader to close the snapshot.

## Avoidance

A hedge made the client avoid the server for 2 s, even if the original call won. Shared by all backends, that would send a gateway's scans to followers after each brief delay.
Now only a lost race counts, for 250 ms at first, doubling to 4 s. The table is in PostgreSQL's shared memory, with one atomic end time per address.
Leaders need no sharing, since the round that chooses the snapshot names them.

Each backend still has its own connections, so its first query pays for TCP and TLS handshakes with every server, in parallel. One process that holds the connections for all backends would
remove that, at the price of two more context switches per call. It was not built.

## Warm followers

| Option | Result |
|---|---|
| Send a share of the real scans to followers | Those queries pay for the cold pages and the extra round trip |
| Leaders tell their followers which pages are hot | Replicas have different files |
| Keep a list of frequent plans, and run them periodically | Needs a notion of equal plans with different parameters, and expiry |
| **Repeat one scan in 32 on the server's own followers** | No state and no message. Frequent queries are repeated often, and single ones rarely |

The repeated scan bypasses the scan cache. A hit would touch no page, and the tablets of a failed leader are few enough to scan.

[separate-machines.md](../results/separate-machines.md#the-third-series) has the measurements.
