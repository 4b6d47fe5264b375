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

Commit 0a4fe22 has an earlier form. It kept the unsaved hashes in a list in each block, which a lookup had to visit and which pinned the blocks, and it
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

## Wrong guesses

The first SQL tests measured selectivity by the servers' count of scanned rows. A gateway's background sample for the planner scans the whole table, so they
count pruned blocks now.
