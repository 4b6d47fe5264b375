# Secondary indexes

**Problem.** A lookup by tracking code read that column of every block: 72 ms of CPU for 5 million cached rows, and 210 ms for uncached ones.
Statistics cannot help, because the codes are random.

## Options

Sizes are for 50 million rows on a server, which are 13,000 blocks in 200 rowsets. Only the last option was built. The figures of the others are calculated.

| Option | Result |
|---|---|
| A second table from value to key | A lookup reads two tablets, and `UNIQUE` becomes possible. But every write reads the old value and commits across tablets |
| A Bloom filter per block | 13,000 probes and 260 false blocks per value, and all 62 MB must be cached |
| One index per tablet | One probe instead of four. But each merge and split renumbers blocks, so it would rewrite the tablet's whole index and keep versions for old snapshots |
| Entries with row numbers | Spares the filter of one block. But a frequent value takes an entry per row instead of one per block |
| **Per rowset, sorted entries of a 32-bit hash and a block index** | One probe per rowset, 0.01 false blocks per value, and 5 bytes per row |

The entries are a superset, because the executor evaluates the filter anyway. So a write only adds an entry, and a deferred write stays deferred.
An index belongs to its rowset, so merges, splits, replica copies and old snapshots needed no logic of their own.

Base runs have since gained [row numbers](indexed-rows.md). Commit 0a4fe22 has an earlier form. It kept the unsaved hashes in a list in each block, which a lookup had to visit and which pinned the blocks, and it
cached no chunk.

## Measurements

`secondary_indexes`: 5 million rows of the benchmark's table in 8 tablets and 24 rowsets, in CPU time of one thread. One run each, on a virtual machine with
32 cores and a load of 30 to 45, so differences below a third are noise.

| | No index | `tracking_code`, never updated | `eta`, set by 85% of the writes |
|---|---|---|---|
| Insert, ns | 826 | 1,149 | 1,020 |
| First flush of a row, ns | 428 | 431 | 540 |
| Disk per row, bytes | 62.2 | 67.2 | 66.8 |
| Apply one write of the mix; flush it, ns | 625; 495 | 579; 462 | 951; 729 |
| Lookup of a code that exists; that does not, µs | 71,800; 14,600 | 121; 14 | |
| The same with a cache of 4 MiB, µs | 210,000; 190,000 | 796; 46 | |
| Building the index of an existing row, ns | | 57 | 33 |

## The `portal` mix

Three local servers with two threads each, 6 million rows in 48 tablets, 10,000 writes and 600 queries per second, with checked answers. The load of the machine
was 30 to 45. The median query took 2.0 to 2.4 ms, with 1.2 to 1.6 ms of scan CPU on all servers together, and read about 100 blocks.

| Change | Gain |
|---|---|
| After a selective filter, the scan prefetches the remaining rows in all columns at once | The lookup above: 121 to 68 µs |
| In a full cache, it reads those pages in one batch, and decodes only the cells of a single row | 796 to 386 µs |
| A row stream creates no executor for a tablet that the index excludes, and passes 64 of them in a step | Reading the CPU clock in each step was 6% of the scan samples with 150 tablets |

Together they are within the noise of the whole mix. Side by side at a load of 170, with 150 tablets, the scans took 0.43 and 0.47 cores before, and 0.42 and 0.46 after.
With 150 tablets and 2,000 queries per second, a query took 1.0 ms of CPU in scan threads, 0.3 ms in event loops and 0.9 ms in the gateway. Index probes were 8% of the
scans. Context switches had the largest share of the gateway.

**The index alone will not give 10,000 queries per second at production size.** Queries prefer the large customers, whose rows are in most blocks. A server there has
2,200 recent blocks. If a query reads half of them at 5 µs each, two thirds of 10,000 queries need 37 cores per server. Row numbers in the entries would save at most the
filter, about 40% of a block's time, because each block still costs a cache miss per column. That load needs cached results per customer, for top rows as well as
aggregates, or rows that are ordered by customer.

## Wrong guesses

The first SQL tests measured selectivity by the servers' count of scanned rows. A gateway's background sample for the planner scans the whole table, so they
count pruned blocks now.
