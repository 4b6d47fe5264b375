# Secondary indexes

**Problem.** A lookup by tracking code read that column of every block: 6 to 10 s at 50 million rows per server. Minimum and maximum
statistics cannot help, because the codes are random.

## Options

Sizes are for 50 million rows: 13,000 blocks in 200 rowsets. Only the last option was built; the figures of the others are calculated.

| Option | Result |
|---|---|
| A second table from value to key | Reads two tablets instead of all, and could enforce `UNIQUE`. But every write would have to read the old value and commit across tablets |
| A Bloom filter per block, as for keys | At 10 bits a row 2% of the blocks match wrongly, which is 260 block reads per value, and a list of 100 values reads most blocks. A lookup needs all 13,000 filters, so 62 MB must stay cached |
| A sorted copy of the values with row numbers | Serves ranges too, but takes more than the column, and old snapshots need versioned entries |
| **Per rowset, sorted entries of a 32-bit hash and a block index** | One 6 KiB read per rowset, 0.01 wrong blocks per value, and 1 MB of memory |

The entries only have to be a superset, because the executor evaluates the filter anyway. So no entry is ever deleted, a write never
reads an old value, and a deferred write stays deferred.

The first design had no hook in the write path: a block whose column had changed was scanned until the next flush. It fails for
scattered upserts of whole rows. A deferred write cannot know that it leaves the code as it is, so every block would count as changed.
The hook appends the new hash to a list in the block instead, and the flush drops the hashes of writes that changed nothing.

There is no cache of chunks besides the operating system's. One thread reads them in turn, so with a cold cache a
disk with 1 ms reads would take about 200 ms.

## Measurements

`build/release/bench/secondary_indexes`: 12 tablets with 7.5 million rows of the benchmark's table, in CPU time of one thread. The four
cases ran at the same time on an otherwise idle 32-core virtual machine, three times. Each cell has the median and the range.

| | No index | `tracking_code`, never updated | `eta`, set by 85% of the writes |
|---|---|---|---|
| Insert, ns | 890 (828 to 905) | 874 (849 to 909) | 849 (829 to 862) |
| First flush of a row, ns | 432 (412 to 435) | 472 (461 to 476) | 460 (454 to 479) |
| Disk per row, bytes | 62.5 | 65.5 | 65.4 |
| Apply one write of the mix, ns | 758 (718 to 768) | 739 (718 to 773) | 823 (753 to 829) |
| Flush it, ns | 329 (316 to 339) | 339 (326 to 343) | 359 (349 to 369) |
| Bytes flushed per write | 64.2 | 64.6 | 66.3 |

A lookup took 0.48 to 0.50 ms with no cached page. The scan took 62 to 79 ms with cached pages and 285 to 333 ms without. Building
the index of existing rows took 60 to 64 ns per row.

Through SQL, on one server with 4 cores, a memory limit of 1 GiB and 50 million rows of three columns in 50 tablets. This is one run without
writes, on a machine with a load average of 25:

| | ms |
|---|---|
| Without the index, three lookups | 1,086 to 2,170 |
| `CREATE INDEX`; until lookups were fast | 16; 5,200 |
| 300 lookups: p50, p99 | 6.3, 21 |
| With the files dropped from the operating system's cache, three lookups | 32 to 46 |
| A list of 100 codes, five lookups | 67 to 102 |
