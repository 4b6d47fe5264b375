# Views instead of corrected cache entries

**Problem.** With [corrections](scan-cache-corrections.md) and [margins](moving-bounds.md), a query of the mix still took 1.3 ms of scan CPU per server in `dense` and 0.9 ms in `wide`.
The targets need about 0.6 and 0.25. No function had over 9%, because every step was repeated for each scan:

| Share of the scan threads, `dense`; `wide` | Work |
|---|---|
| 12%; 15% | Opening each tablet's snapshot, pruning its blocks and matching entries |
| 16%; 9% | Reading the same changes again for each plan and each concurrent scan |
| 10%; 18% | Decoding, correcting, encoding and merging whole entries |
| 4%; 5% | Reading groups again that had lost their maximum |
| 45%; 31% | Reading blocks: `customer_open`, and the plans whose corrections failed |

**Roofline.** A server of `dense` leads 41,667 writes a second, so at 4,000 queries/s a query follows 10 changed rows. Each costs about five dependent cache misses, 0.5 µs.
A repeated aggregate therefore needs about 5 µs, plus 1 ns per value of its result. Nothing in that depends on the number of tablets, blocks or rows.

**Decision.** A server keeps one live aggregation per plan and set of tablets, and each scan moves it to its own snapshot and bounds.
[views.md](../../docs/internals/views.md) has the design that has since replaced this one. Corrections and margins of entries are deleted. Entries of unchanged blocks remain for the scans that no view serves.

| Question | Chosen | Rejected on paper |
|---|---|---|
| Who finds the changes | The scan, from the undo. Writes pay nothing, and neither do followers | The writer, which has the row in its cache. It would have to load the pages of columns that it does not write |
| Snapshots out of order | The view reverts steps, and reads the rest of the way from storage | A timestamp per change. It needs every version of a hot row, and the inverse of each store's timestamp map |
| Retracting an extreme | The best 64 values of each group | 16. The threshold only rises, so after 10,000 random updates above it about 5 would remain, and a group would run out once in 250 turnovers |
| Retracting a distinct value | One byte per group and value, with a hash table for the carries | A hash table of pairs: 17 bytes each, and `depot_join` has up to 1.8 million |
| The build | In the short-scan pool, ahead of later scans | In the long-scan pool. After a failover the server is overloaded until it has its views, so that pool would starve |

## Each change

These are slices with the load per server of their profiles. Both versions of a row ran at the same time, at load averages of 85 to 120 on 32 cores, so only CPU times count.
Every checked answer was right. The figures are µs of the scan threads per scan.

| Change | Slice, queries/s | Before | After |
|---|---|---|---|
| Views | One server of `dense`, 1,000 | 1,325 | 411 |
| The feed only moves forward | Two servers of `dense`, 800 | 728 | 532 |
| A stack of freed objects per thread, in front of mimalloc | Six servers of `wide`, 300 | 334; 510 | 307; 402 |

The second pair of the last row ran under the profiler, and its older version built more views. The event loops took 3% and 0% less. Three earlier pairs showed no gain,
but there `depot_join` ran as a distributed query and the clusters were seconds behind. `mi_malloc` had 5 to 8% of the samples, probably waiting for evicted free lists.

`bench/dashboard_queries` runs one server's scans on one thread, without a network. These are its mean CPU µs in one run, without and with views. Scattered updates changed no mean with views by over 25%.

| Profile, queries/s | `status_board` | `all_time` | `late_by_hour` | `top_customers` | `depot_join` | `customer_open`, which has no view |
|---|---|---|---|---|---|---|
| `dense`, 100 | 766, 397 | 4,748, 674 | 1,626, 455 | 3,482, 1,408 | 1,908, 758 | 404 |
| `dense`, 4,000 | 831, 30 | 5,273, 39 | 1,878, 42 | 2,810, 276 | 2,297, 86 | 337 |
| `wide`, 100 | 271, 82 | 552, 129 | 400, 92 | 459, 180 | 375, 163 | 192 |
| `wide`, 1,000 | 267, 22 | 547, 28 | 409, 28 | 396, 69 | 357, 53 | 165 |

## On an idle machine

One run of each, with 32 cores and 250,000 upserts/s. 0f070848 has the views, and neither of the later changes. Latencies are p50/p99 in ms.

    nyala bench --quiet-duration 1 --checked-answers 2 --no-table-check --profile PROFILE --query-rate RATE --duration SECONDS

| Profile, rate, seconds | Commit | Write batch | `status_board` | All queries | Cores | Scan cores |
|---|---|---|---|---|---|---|
| `wide`, 100, 12 | fdebf22f | 22.7/53.8 | 22.6/52.7 | 21.7/54.4 | 19.0 | 5.3 |
| | 0f070848 | 20.1/53.0 | 18.3/49.6 | 17.8/48.5 | 16.6 | 2.5 |
| `wide`, 600, 8 | fdebf22f | 133/411 | 4,770/6,440 | 4,747/6,319 | 24.9 | 12.3 |
| | 0f070848 | 115/280 | 1,385/2,906 | 1,371/2,933 | 23.8 | 9.9 |
| `dense`, 4,000, 8 | fdebf22f | 11.4/42.0 | 4,391/5,100 | 4,389/5,103 | 19.6 | 15.4 |
| | 0f070848 | Interrupted after 100 s | | | | |

The last run is probably the effect of 07fb0560, after which a local cluster planned `depot_join` as a distributed query. Such a query uses no view.

## Wrong guesses

- **A server always gets the same tablets.** On a busy machine, a quarter of the requests were hedges or included the tablets of an avoided server, and most of those missed. Scans now combine views.
- **Snapshots arrive almost in order.** The first feed followed each scan backward and forward. A gateway fetches timestamps on four threads, and under load the views applied 4.5 times the written rows,
  which the feed read under its mutex.
- **A rowset has no changes at its creation.** That holds for the outputs of a merge, but a tail is created by an insert. The storage model test and the simulator both found it, and the benchmark's checks did not.
- **The client's work per tablet matters.** With 3,000 tablets it is 0.14 ms per query, 4.5% of the gateway's time with six servers.

**Not kept: sending scans in bursts.** The gateway held its scans until the next multiple of 8 or 10 ms, so that a server would run several per wake-up. In three pairs on the slice of `wide` at 600 queries/s,
the scan threads used 0.80, 0.90 and 1.04 cores against 1.16, 1.47 and 1.01. But the cheaper cluster of each pair also read fewer rows, and the context switches did not fall. It needs an idle machine.

## What remains

| Target | Bottleneck | Next step |
|---|---|---|
| 4,000 queries/s in `dense` | Unknown. No idle machine has run it since b55cc6a7 restored the plan of `depot_join`. On one thread, the scans of a query take 0.09 ms per server | Measure it, also with `--scatter-active` and `--no-scan-cache` |
| The p99 of `status_board` | It equals that of a write batch, in both profiles. A snapshot is above every write in flight, and so waits for their syncs: 5 ms at the median and 30 at the p99 in `wide`. Without writes its p50 is 4.7 ms | Let voters keep a second clock, to which a writer raises its commit timestamp before it acknowledges, and read at that. Every kind of acknowledgement must then do so. Not built |
| 1,000 queries/s in `wide` | The machine is full at about 450. A scan takes 0.45 ms there, writes and the event loops take 14 cores, and the gateway takes 10 ms per query | The same scans take 0.06 ms on one thread. Sixty processes probably run each path with cold caches, so profile-guided code layout is the next general step |
| | `customer_open` is about 30% of the scan time, and the only query that still has a snapshot, a directory and a cursor per tablet | An index |
| | The hand-off to a scan thread and back takes about 45 µs | Answer small views on the event loop, if no page or mutex is missing |
| | Each server sends 32 to 64 KB for `late_by_hour`, and 225 KB for `depot_join`: 1.1 GB/s at the target | Merging on the servers |
| The cost of a write batch in `wide` | 13 cores, against 10.5 for a model with only messages and syncs. A server sends 2.2 frames and syncs 1.6 times per batch. Sockets and wake-ups take 39%, applying 20% and proposing 8% | Overlap the cache misses of one iteration's tablets, for an estimated 10% |
