# Leaving a machine during its brownout

**Problem.** [Takeovers](takeovers.md) were built for a model in which every machine stalls for 20 to 100 ms at random. [Real shared machines](../results/stalls-of-shared-machines.md) have *brownouts* instead:
a few at a time are several times slower at every step, for 5 to 60 s. The [detector](stable-server-conditions.md) needed 15 to 25 s for the worst ones, and so missed most.

## Why it was late

| Rule | Effect on a brownout |
|---|---|
| A server's round trip was that of its second slowest link | Two slow peers raised the value of a healthy server, and so the reference of all its peers |
| The lower quartile of 4 s had to exceed twice the reference | The delays are skewed, so that quartile hardly rises |
| The longest busy period of the event loop was subtracted from the mean | A starved loop is seldom idle. This cause is inferred, not measured |
| Two of eleven neighbors could be slow, in order of arrival | One that had long recovered kept a worse one out |

## Model

The recorded echo times of each machine gave the latency of a write batch: a fetch, and then the slowest group's leader twice and its follower once. Latencies are p50/p90/p99 in ms. The real batches had 60/-/1,136, since the model has no queues.

| Placement | Batch | Servers that lose or regain their leaders, per second | Slow servers |
|---|---|---|---|
| Static | 44/80/172 | 0 | 0 |
| Only the follower is chosen by its delay | 43/78/171 | 0 | 0 |
| The lower quartile of 0.6 s, above 1.5 times the reference plus 3 ms | 28/47/83 | 0.7 | 3 |
| **The median, above 1.5 times plus 2 ms** | 25/39/66 | 1.7 | 8 |
| The median, above 1.25 times plus 1 ms | 23/36/59 | 2.9 | 13 |

With means instead of medians, choosing between two slow followers by their delay gained 2 ms, and sending to both at all times 1 ms more. Giving each server only two peers gained 1 ms. The model charges nothing for a move, so the last row was not chosen.

## Decision

[replication.md](../../docs/internals/replication.md#slow-servers) has the rules.

| Change | Reason |
|---|---|
| A verdict on round trips takes three of five ticks, on most links | The links are independent samples, so a short window suffices |
| Half of the servers may be slow, and from a third on, one that has recovered gives way | A first version had no limit. Under general overload, two of three servers then left all groups to the third |
| Only an early relapse doubles the recovery time | Every machine has a brownout every minute or two, which would have made all of them slow for 384 s |
| A successor may lead 2.5 shares while it has CPU time | Otherwise a slow server kept the groups whose third voter was slow too |
| A link that is typically slow gets no probes | They cost the struggling machine 1,300 frames a second, and showed nothing new |
| A server takes the fetch in a writer's read for issued | A write that a scan has overtaken is stamped above that scan's snapshot, and needed a fetch to issue it. That was 44 fetches a second on each server, and made the voters the busiest ones |
| A successor holds redirected writes for 125 ms if the former leader is slow | After 25 ms it sent them back, and the client then repeated them one at a time: up to 165 ms in the simulator |
| A leader does not return within a second of a tick with slow links | A takeover at the onset left it without traffic, so it returned just before its verdict |
| The limit of a tenth of the servers is gone, with its two tests | It meant two of eleven neighbors |
| `nyala status` names a slow server only after 15 s | Some server is always slow |

## Rejected on paper

| Option | Why not |
|---|---|
| Reading at the greatest acknowledged timestamp | Each write needs another round trip to publish it. The gain vanishes beside one writer of single rows in any table, and a round must still reach a replica that knows the commit |
| Acknowledging a write once all tablets have closed it, or stamping it in the future | A write of one row would wait for the slowest of all servers, or for the whole lead |
| Followers that close a timestamp without their leader | An entry that the leader has stamped below it must then be retracted, which is an election |
| Starting a round beside its fetch, at a guessed timestamp | It saves 5 ms of a query, but the next writes are stamped above a timestamp that is not known to be issued |

## On real machines

[At full size](../results/full-size-with-brownouts.md), the verdicts lowered the mean of the medians from 147 to 101 ms, in one alternating run. That is far from the model: 17 servers were slow instead of 8, and each had twice as many peers.
