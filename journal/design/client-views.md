# Views in the client instead of the servers

**Problem.** [On 60 machines](../results/full-size-of-0.6.0.md), 0.6.0 sustained neither 1,000 dashboard nor 1,000 portal queries a second, with half-idle servers. A server's [view](aggregate-views.md)
made its part of a query cheap, but each query still was 60 calls and 60 partial results: 1.9 MB for `late_by_hour`, and up to 13 MB for `depot_join`. A view also belonged to the exact set of
tablets that its server led. One lost machine caused 74 builds among four servers, and its return 250. [Takeovers](takeovers.md) move leaders many times a second, which no such view would survive.

**Roofline.** The table changes by 250,000 rows a second, whatever the query rate. Deriving a changed row costs a server about 1 µs, and applying its two versions costs a view about 40 ns.
So one copy of a view needs 0.01 cores, and one feed 0.25 cores in all servers together. A query then costs its result. Only the proof that nothing else has changed needs a message per server, and all waiting queries can share that.

**Decision.** The client library keeps one view per plan for all tablets, fed by rounds of row changes. [views.md](../../docs/internals/views.md) has the rules. The servers' views are deleted.

## Options

| Option | Verdict |
|---|---|
| A view per server and set of leaders (0.6.0) | Measured above. Deleted |
| A view per tablet or replica group, on every replica | Not built. It ends the rebuilds, but not the fan-out: 2,000 queries/s are 120,000 partial results a second, and `depot_join` alone 1.3 GB/s. With 3,000 tablets in copysets, a server also merges about ten states per scan, and keeps three times as many |
| Stateless servers that return each plan's aggregated change | Not built. A server has about 20 changed rows per round, so 200 plans cost 200 fixed overheads per server and round, for results as large as the rows |
| Rows to the client, and views there | Built. Its cost multiplies with gateways: each receives about 35 MB/s, and makes its own builds |

The second option was rejected on these counts alone. It would win with dozens of gateways that each see few queries, where the present design drops its views and falls back to the servers' entries.

| Question | Chosen | Rejected |
|---|---|---|
| Rounds | They overlap, since a round needs only its predecessor's timestamp | One at a time. A query would wait for half a round more |
| Few queries | Rounds without queries keep each step at about 4,096 rows | Rounds only on demand. At 3 queries/s per gateway, each would first transfer and apply 80,000 rows |
| A statement that has its snapshot already, as `depot_join` has from reading `depots` | A round of its own, backward if necessary, for snapshots up to 500 ms old | A private branch from the nearest step, which needs the view to stop there. A timestamp per change would let such statements share rounds; storage does not provide it |
| A parameter with many values | Aggregations hold all values, with an index. First rows hold the values that were asked for | Partial aggregations: each value would need its own bounds and margins |
| Strings in a step | One dictionary per block, which all views share | Gathering rows per view, as the servers did: each view hashes every string again |
| Floating-point sums | Exact expansions | A plain sum, which keeps the rounding error of every retracted value. 128-bit fixed point needs 135 bits for values from 1e-6 to 1e9 |
| Threads | One task at a time per view, which owns it. No mutex | |
| A recovery that discards writes | The feed compares recovery epochs, and at first bridged no gap above 10 s | |

## Figures

One machine of 32 cores, otherwise idle. `dense` with 12 million rows and the portal's indexes, 250,000 upserts/s, 2,000 dashboard and 4,000 portal queries/s, 20 s. Every checked answer was right.

| Change | `status_board` p50/p99 | All queries |
|---|---|---|
| First version, under the profiler | 11.6/62 | 11.0/62 |
| Views outlast a pause of their scans | 4.1/13 | 3.9/14 |

## Wrong guesses

- **A view should pay for the whole feed, with credit for eight hits.** That of `customer_open` had credit for 0.15 s of changes. It was dropped twice a second, and every hiccup dropped it just when it was needed.
  Views now share the feed's cost, and have credit for at least 2 million rows.
- **The planner's estimate can keep large results away from the coordinator.** It expected 476,000 groups for `late_by_hour`, which has 3,300. So that query never reached its view.
  The bound on each server's partial result does that job by what a scan has used.
- **A margin can be loaded with any constant.** One beyond a `smallint` is an invalid plan. The differential test found it in its first second.

## What remains

[Views in the hard cases](view-upkeep.md) closed most gaps of this design, and lists the others.

## At full size

The [run on 60 machines](../results/full-size-with-views.md) has the figures, the defects that it showed and the next steps.
