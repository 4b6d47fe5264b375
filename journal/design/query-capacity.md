# The CPU time of a query, and its isolation

**Problem.** A server should answer 800 scans a second in `wide` and 3,200 in `dense`, and heavy queries should at most double a dashboard's p99.
A query that reads no row cost 273 µs per server, and four heavy queries raised the p99 36-fold. [read-overload.md](read-overload.md#admission-on-completion) has the admission.

**None of the targets is shown to be met, and the CPU time per query did not fall measurably.** Every figure here is from 32 cores with a load average of 55 to 170 from
other work. Equal runs differed by up to 50% in CPU time, and their latencies say nothing.

## Method

Two slices with about the load per server of their profiles, and 4 threads per pool. All recomputed answers were right.

| Slice | Servers | Tablets | Rows | Upserts/s |
|---|---|---|---|---|
| Of `wide` | 6 | 300 | 3 million | 25,000 |
| Of `dense` | 3 | 24 | 12 million | 100,000 |

The figures are the CPU time of the short-scan threads per query of the mix and server, at 200 queries/s. Alternating runs followed the machine's load more than the code.
Running both versions at the same time did not, and is the better method on a shared machine.

## The fixed cost is not the largest share

The guess was that work per tablet limits `wide`. It is about a quarter of the scan threads' time there:

| Share of the scan threads in `wide` | Work |
|---|---|
| 53% | Filters and aggregates on blocks, including about 10% for taking and reverting pages |
| 12% | `prepare_job`, half of it for pruning |
| 5% | Sleeping and waking |
| 4% | Encoding the response |
| 2% | Opening snapshots |

No function has over 9%, and most of the first ones wait for memory. The cache supplied 6% of the rows in `wide` and 44% in `dense`: the recent window of a small tablet is one or two blocks that
change every few milliseconds, and the window starts inside one. The reverts were about a quarter of the time when a query took 25 ms.

The limit for reading those rows is about 0.7 ns each, or 0.2 ms per server in both slices; the scans took 3.7 to 5.5 ns. At 0.6 to 1.2 ms per query and server, 1,000 queries/s on 60 servers need
36 to 72 cores. So `wide` cannot reach its target on 32 cores by lowering the fixed cost, and state per server and table was not built.

## Changes

| Change | Effect |
|---|---|
| An idle server starts one worker per 100,000 rows at once (from 0a4fe22, where it took the p50 from 5.9 to 4.4 ms) | With the changes below: `wide` 634, 929, 619 µs before and 893, 1,134, 774 after; `dense` 1,235, 1,245, 1,096 and 1,459, 1,260, 1,732. **A loss of capacity** |
| The same, but only after 3 idle ms and a prompt wake-up (kept) | At the same time as the old version: `wide` 1,106 and 1,173 µs; `dense` 1,831 and 1,736. The gain in latency was not measured again |
| A leader completes a read at a promised timestamp without a run of its worker | Those functions were about 4% of the event loop. Below the noise |
| Distinct counts are cached, with bitmaps that have no margins (from 0a4fe22, where `depot_join` went from 24 to 4 ms) | `add_pairs` left the profile of `dense`. An entry above 8 bytes per row is not stored |
| A scan moves to the long pool when its estimate exceeds 250 ms, instead of after 50 ms of CPU time; its steps shrink to 1 ms | A step of 32 blocks of `count(DISTINCT tracking_code)` held a short-scan thread for an estimated 13 ms. Not measured apart |
| The long pool uses all threads unless a light read ended in the last 200 ms | Not measured. It had half of them |
| WAL age demands flushes at 200 s instead of 60; `TCP_RTO_MIN_US` of 20 ms (both from 0a4fe22) | Not measured again. That commit also paced the removal and zero fill of segments, which is not ported: it predates the reserve for full disks |

Beside four heavy queries, the p99 of `status_board` was 608 and 312 ms before these changes and 811 ms after, at load averages of 55, 102 and 99. Writes and point reads stalled
almost as long, so the event loop or the machine was the cause, and not the scan queue. It needs a quiet machine.

## Next steps

| Step | Estimate |
|---|---|
| Correct cached counts and sums from the undo log, and an extreme unless its row has changed | Built: [scan-cache-corrections.md](scan-cache-corrections.md). The only design found that changes the order of magnitude: a scan would cost its changed rows, about 1,000 of 400,000 in `dense`. It also covers scattered updates. It needs retraction in the accumulators and row reads without page copies |
| Entries of single recent blocks | In `full` a block changes about 17 times a second, against 400 scans: 3 times less for those blocks, about 20% of the mix. Nothing in `dense` and `wide`, where a build costs more than its hits save |
| Tell `BlockReader` its columns before a cursor's first block | A task in `wide` has one or two blocks, so it parses the undo of every column: up to 10% |
| Send a large response without copying it on the event loop | Up to 64 MiB are copied at once. `Connection::send_shared_frame` already copies in parts; `RpcResponder` cannot use it yet |
| Scan unchanged blocks while waiting for earlier writes | At most the scan's time, 6 of 32 ms on 60 machines |
