# Row numbers in secondary indexes

**Problem.** A lookup cost every server 150 µs even for an absent value, and 6 µs for each row of a rare one. After a restart each lookup cached one of a run's 256 chunks, so the index was cold for about 1,500 lookups.

## Where the time went

| Lookup | Share | Cause |
|---|---|---|
| An absent value | 41% | 200 probes, each a chain of cache misses |
| | About 25% | The statistics of the indexed column, which exclude nothing for random values |
| | About 10% | Snapshots and directories. **The guess was that these dominate** |
| A rare customer | 14% | The filter's pass over 15 KB per block, for one row |
| | The rest | A cursor, statistics and page references per block, none above 9% |

## Options for a rare value

| Option | Result |
|---|---|
| Keep entries per block, and overlap the misses of many blocks | The pass over the page remains: at least 1.3 µs per row at 12 GB/s |
| Row numbers in a cache that is built from the pages | No new format, but each new leader would spend about 0.4 s building it |
| Row numbers in every entry, from the write on | The unsaved table keeps a value's entries in one probe sequence, which a frequent value would make six times as long |
| **Row numbers in base runs, for up to six rows of a value per block** | Writes are unchanged. Every replica has them. An entry has 7 bytes instead of 5, and a flush builds each base from the pages instead of merging runs |
| A Bloom filter per run, for absent values | One cache line per probe instead of three or four, for 1.25 bytes per row. Not built. It might halve the cost per value, which is 5% of a server at the target |

[secondary-indexes.md](secondary-indexes.md) estimated that row numbers save at most 40%. That holds for a cursor per block. Copying the cells of 256 rows at a time, in four passes of prefetches, removes the cursor too.

## Measurements

One server of `full`: 50 million rows with 15 columns in 50 tablets, during its writes. The figures are mean CPU µs per scan from the snapshots to the partial result, and the range of three runs.
Old and new ran at the same time on one vCPU of a 2.1 GHz Xeon, at a load average near 48, which makes all times about half as long again as on an idle machine. Their answers were equal.
The driver was a temporary variant of `bench/micro/portal_queries.cc` that keeps its stores on disk.

| Lookup | Its rows | 0.6.0 | Now | With a clustered copy |
|---|---|---|---|---|
| An absent value | 0 | 157 to 161 | 77 to 81 | |
| 11 absent values | 0 | 703 to 715 | 343 to 353 | |
| Totals of a customer of rank over 10,000 | 28 | 298 to 331 | 117 to 132 | |
| Rank 1,000 to 10,000 | 272 | 1,569 to 1,641 | 258 to 288 | |
| Rank 100 to 1,000 | 2,500 | 6,747 to 6,802 | 1,164 to 1,465 | |
| Rank below 100 | 154,000 | 12,627 to 13,139 | 10,983 to 11,404 | |
| First 50 rows, rank over 10,000 | 25 | 340 to 357 | 148 to 157 | 108 to 112 |
| Rank 1,000 to 10,000 | 240 | 1,440 to 1,509 | 387 to 390 | 143 to 153 |
| Rank 100 to 1,000 | 2,400 | 2,722 to 3,215 | 1,805 to 1,878 | 183 to 191 |
| Rank below 100 | | 3,948 to 4,310, in later runs | 4,258 to 4,310 | 479 to 506 |

A lookup now costs about 1 µs per tablet, 27 µs per absent value and 0.5 to 1 µs per row. The limit of an absent value is about 700 cache lines, or 4 µs at this machine's bandwidth.

A real server with 20 million rows and 1,000 `portal` queries a second, without client views or shared rounds, spent 0.39 ms per query in its scan threads and 0.19 on its event loop, writes included.
That is one run on the busy machine, with copies, and with its nine checked answers right. No function had over 3%.

**Warm-up.** The eighth missed chunk of a run loads the whole run. The first 100 lookups after opening the stores then took 0.22 s instead of 0.09, but their median fell from 1,000 to 78 µs, and the index was cached after about ten.
With a full cache, chunks are still admitted singly. A follower gets its runs from the repeated sample of scans, which now drops a plan's projections if those would not fit.

## Can the clustered copies go?

Not yet. The first rows of a customer are a third of the portal, or 6,667 scans a second on every server.

| The clients' views hold | Scans that remain per second | Cores per server with the index alone | With a copy |
|---|---|---|---|
| No customer | 6,667 | 12 | 1.9 |
| The 1,000 most frequent | 2,700 | 0.7 | 0.35 |
| The 10,000 most frequent | 1,300 | 0.2 | 0.15 |

From about 1,000 customers on, the index suffices. But views are absent after a gateway's restart, and never serve transactions with pending writes, so deleting the copies needs a run of the whole cluster through such a restart.
Meanwhile only a scan of 8 whole blocks or over 1,024 located rows starts or extends a copy. A server whose frequent values are served by views therefore builds none.

## Wrong guesses

- The first version gained nothing for rare customers. It copied a row only if all its pages were cached, and a cursor never loads `created_at` where statistics decide the filter. One in 16 such misses now loads them.
- Copying rows made a frequent customer's first rows a quarter slower (about 4,100 µs against 3,300), because a cursor skips most blocks by the current 50th row. A top N now reads whole blocks where a rowset has over two rows per block.

## What remains

- A copied row was not pruned by the current N-th row. [It is now](portal-loads.md), and a view's loads no longer use the copies.
- The plans of one batch share their snapshots, but each opens its own directories and decides the same time window again. That is about a quarter of the cheapest lookups.
- A cold lookup reads its chunks one rowset after another. [A global index](global-index.md) is the answer for tables whose index exceeds the memory.
