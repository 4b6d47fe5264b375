# Large partial results

## Problem

On 60 machines, two `count(DISTINCT)` queries raised the median latency of every dashboard to between 16 and 38 s. Each server sent 60 to 70 MB of
distinct values to one gateway. The planner had counted 37 result rows, and so saw no reason for a distributed query. On each server the final sort and
encoding of that state was one step, in the pool of the dashboards.

## Options

| Option | Verdict |
|---|---|
| Estimate the distinct values in the planner | [Tried before](isolation-and-limits-of-queries.md#wrong-guesses): it distributed `depot_join`, which then took 104 to 247 ms instead of 4 to 10. The sample underestimates, and an expression has no statistics |
| Encode and merge large states in yielding steps | Every accumulator would need a resumable format, and one gateway would still receive 4 GB |
| After a server's error, translate the gateway's fallback plan | Not built. That plan is not made for distribution: it may sort below the aggregation, and drops redundant group keys, which gives wrong answers on the servers. Native clients would gain nothing |
| **After a server's error, run the `ScanPlan` itself as a `TableNode`** | Chosen. The stage planner already splits any aggregation or top N, so this is a wrapper in the client library, and the gateway does not change |

The bound is 3 MiB of a worker's state or of the encoded result. A worker reaches it within a few milliseconds, which is all that a wrong plan wastes.
`depot_join`, with 90,000 trucks in 20 countries, stays below it on 10 million rows, which have nearly all pairs. A top N of groups and groups that lie within one tablet may have a large state and a small
result, so only their result is checked. They can still have long steps, but in the heavy pool.

The wrapper cannot tell this `kLimitExceeded` from the others, since a new error code would have been a wire change of its own. A plan that fails
for another limit therefore runs up to four more times. Plans with over 200,000 constants are exempt, because a task reserves no memory for its plan.

[Views](../../docs/internals/views.md) undid this from a query's fourth run on: the build brought all distinct values to the gateway, and each hit counted them on one thread.
Eight sessions then completed 6.9 such queries a second instead of 32. The build of a distinct count now stops at 8 MiB per server, which `depot_join` stays below. The build
of many groups has no such bound yet.

## The statistics sample

It hashed every key of the table to select 30,000 rows, and so read all key pages and most others. It now selects one of every N blocks first, and reads 1,024 to
2,048 of them. Fewer blocks would put more neighboring rows into the sample, which lowers PostgreSQL's estimate of distinct values for a clustered column. What still grows with the
table is one addition per rowset. Tables below 8 million rows are sampled as before. The effect on estimates above that size was checked only at 10 million rows, where `truck_id` got 88,778 of 90,000.

The analysis of 500 columns held its lock for many seconds. Analyzing a few columns per transaction would have bounded that, but forms every sample row once per group.
The worker instead sets `PROC_IS_AUTOVACUUM`, so PostgreSQL's deadlock check cancels it for any waiter.

## What remains

- Plans with a `copy_count` have no bound, since a task cannot copy rows. A union of the copies would do.
- Sixty results just below the bound are still 180 MB for one client, although in parts. A bound on their sum needs the number of servers in the request.
- `EXPLAIN ANALYZE` does not show that a scan was repeated, and `nyala.distributed_query_rows = -1` does not prevent it.
