# The portal's load on one server

**Problem.** [At full size](../results/full-size-with-views.md), 10,000 portal queries a second collapsed to 126. Every query that no view answers reaches all 60 servers, so one server sees the misses of all six gateways.

**Result.** One server with its full-size share now completes all 20,000 queries a second from 8 s after a cold start of itself and its clients, with 1.8 cores after 30 s. A gateway sends a third as many packets.
Neither figure is from 60 machines.

## Roofline

Each kind is a third of 20,000 queries a second, or 1,111 per gateway.

| Query | What a view answers | What reaches every server | Least cost there |
|---|---|---|---|
| A customer's totals | All, after one build of about 800,000 groups | 6 builds of 8.3 million rows. Without the view, 6,667 scans of 5 ms each: **33 cores** | About 0.3 s per build |
| A customer's first rows | The customers that this gateway has seen. By the Zipf distribution, 66% after 10 s, 81% after 60 s and 93% after 300 s | 2,400, 1,300 and then 500 loads a second | 1.4 of the 83 rows of a load |
| A row by its code | Under 10%. The frequent rows are the newest, and 12,500 arrive each second, so a gateway looks up a row 0.09 times in its life | 6,667 values a second, of which 111 have a row | 4 µs per value, and 40 pages for a cold row |

A server needs 350 MB of index and about 0.5 GB of columns for its leaders, and three times that with its followers. A request with 50 tablets costs it about 0.3 ms whatever it asks, and on the
virtual machines of `full` its packets cost about as much again on each side. Six gateways sent about 3,000 requests a second: feeds, loads and lookups, each at its own pace.

## Method

`bench/server_share.cc` gives one real server, with four threads and the 50 million rows that one of `full` leads, the requests of six clients with their own views, and a sixtieth of the writes.
Each run starts the server with an empty page cache. It has no followers and a fast disk, and the clients pay nothing for a fan-out. A query that waits for 1 s counts as rejected.
Every figure is one run. Only the two marked *quiet* had the machine to themselves, and the others ran at load averages of 30 to 100, so their times show only large differences.

| Run | All queries complete from | Cores of scans, of the loop, at the end |
|---|---|---|
| The mix before these changes. Its lookups were not batched, because one server had all tablets | Never in 40 s: 75% then | 0.76 and 0.23, starved |
| With the shared limit and the warm-up | 10 s | 1.4 and 0.39 |
| With all changes but the last of the next table, *quiet* | 8 s. p50/p99 at 30 s: 2.4/3.8 ms | 1.38 and 0.34 |
| First rows alone, 83 rows per load, with a clustered copy | Never in 20 s | |
| The same with 11 rows per load | 15 s | 1.06 and 0.31 |
| The same without a copy | 10 s | 1.5 and 0.28 |
| The same with ranked blocks, *quiet* | 3 s | 1.43 and 0.30, at 15 s |
| Codes alone | 1 s | 0.35 and 0.19, with 900 file reads a second |

## Changes

| Change | Reason | Its own gain |
|---|---|---|
| A gateway's first statistics sample skips blocks | The worker chose its plan before its first call, so it still assumed cluster version 6, and read every row and column | 3.3 GB of reads and 25 s less on this server, for each start of a gateway. A sample should read 4 million rows |
| Each server first returns its probable share of a top N | A load took up to 83 rows from each of 60 servers | 11 rows. See the table above |
| A top N reads its blocks and located rows in the order of their statistics | A customer's load copied all its rows | By calculation, a quarter of the rows of rank 3,000. Not measured apart from the quiet machine |
| A view's loads use no clustered copy | Its one mutex held the server to about 1.1 cores while it was built. It also drops the blocks of tablets whose leader has moved | 15 s became 10 s. Later loads take 0.4 cores more than with a copy |
| Two samples of a lookup start a warm-up of all replicas | Repeating a lookup on followers loaded only the pages of its own value | In the simulator, another value then loads no page on any replica |
| An omitted combined lookup is repeated as one plan on that server | One slow server turned each of up to 32 lookups into 60 requests | Counted in a test: 8 calls |
| A batch of one plan is an ordinary scan | A batch takes two more tasks | Not measured |
| Feeds, lookups and loads start in one round of one thread, and their responses wait up to 2 ms for each other | Packets | A gateway on 16 servers with 1,650 queries a second: 17,760 segments a second each way became 6,030 |
| A new slice loads during its round | A fifth of the first rows waited for two fan-outs, and so set the p99 | One fan-out, in the simulator |
| Rapid scans of an indexed aggregation count 16 times towards its view | Six times 256 scans of 5 ms are more than the six builds | Not measured. By calculation, 2 of the 8 s |

## Rejected

| Option | Why not |
|---|---|
| Views of rows by key or unique value | The hit rate above |
| [The global index](global-index.md) | It would save at most the 0.35 cores of the probes, and no packet, because lookups now share the feed's. A table whose index exceeds the memory still needs it |
| A filter per tablet in each gateway | 3.75 GB at 10 bits per row, and its 30 false tablets are on 24 servers |
| Loading all slices in one scan | Each gateway would receive about 2 GB before its first answer |
| One request for a feed's round and the lookups | A cold row would delay every dashboard, and the protocol would change. Sharing the packet bounds that delay. It still opens the snapshots twice |
| Deleting the clustered copies | A frequent value's plan without a view would cost 20 times as much |

## Wrong guesses

- The slow first minutes at full size were ascribed to slice loads without an index. The statistics sample is as likely a cause: that run restarted its gateways several times.
- The clustered copy was kept for the time after a gateway's restart, which is when it does harm.
- A result above 64 KiB was believed to leave its batch. A constant of the base class hid that limit.

## What remains

- A load still costs about 0.45 ms. Its profile is flat: 15% in the kernel's wake-ups, 11% in prefetching rows, 7% in the stores' mutexes.
- The first 5 s read 800 MB, which a slow disk stretches.
- A scan of a frequent customer's totals before the view still starts a clustered copy, which nothing then uses.
- The uncached rate is [unchanged](uncached-scan-rate.md).
