# Clustered copies

**Problem.** `full` should answer 10,000 `portal` queries a second on servers of 4 cores, so a query may take about 300 µs on each. A customer's rows are
in half of the 2,200 recent blocks, and the [index](secondary-indexes.md) left 2,900 µs for the top 50 rows and 6,800 for the summary.

**Decision.** A server copies the columns of such a scan into chunks by the hash of the indexed column, and scans keep the copy current from the undo log.
[storage.md](../../docs/internals/storage.md#clustered-copies) has the rules. No result is cached, so a customer's first query gains as much as a repeated one.

## Options

Only the last was built. The other figures are calculated for one server of `full`: 8.3 million recent rows, and 4,200 writes a second.

| Option | Result |
|---|---|
| Row numbers in the index | Saves at most 40%. A row still costs a cache miss per column |
| A cached result per customer, with corrections | Each result must see every write since its last use. For the median query's customer, those are 4,800 rows, or 2 ms |
| Rows ordered by customer within a rowset | The unsorted tail rowset is larger than the recent window, and blocks would lose their bounds of key and time |
| A covering index in the files | Every write pays on three replicas, and must read the old row |
| Immutable sorted copies with a delta | A query visits up to 32 of them, and on `dense` the hot ones need a rebuild ten times a second |
| **One mutable copy per server, in copy-on-write chunks** | The median query reads one or two chunks. The mean one reads 85,000 rows, which at 0.7 ns each is a limit of 60 µs |

One mechanism covers older snapshots, hedged calls, merges and failed corrections: each row names its source block, and a scan hides the blocks that it reads itself.

## Measurements

`portal_queries` runs one server's writes and queries on one thread, and compares every 50th answer. These are mean CPU µs per scan, from two runs at load
averages of about 60 and 120. The second has the final code. The index alone runs second, so it has warmer caches: that halves the time of `find_by_code`, which uses no copy.

| Scenario | Query | Index alone | With a copy | Its median |
|---|---|---|---|---|
| `full`, 10,000 queries/s | `customer_open` | 2,894; 2,642 | 300; 270 | 166; 150 |
| | `customer_summary` | 6,828; 6,388 | 285; 263 | 105; 97 |
| The same with scattered updates | `customer_open` | 2,885 | 286 | 159 |
| | `customer_summary` | 6,537 | 269 | 98 |
| `dense`, 5,000 queries/s | `customer_open` | 365; 539 | 110; 194 | 40; 70 |
| | `customer_summary` | 553; 792 | 67; 125 | 19; 36 |
| `dense`, 300 queries/s | `customer_open` | 426; 458 | 975; 586 | 799; 484 |
| | `customer_summary` | 623; 628 | 636; 501 | 523; 431 |

`find_by_code` probes 200 rowsets on `full`. Prefetching all probes first took it from 277 to 183 µs between those runs. The mean of the mix is then 240 µs, or 2.4 of a server's
4 cores at the target, without its messages and its writes. **No cluster has shown the target**, and `nyala bench` has not run the mix on an idle machine since.

The two copies of `full` take 810 MB, and about 10 s of CPU time to build, spread over the first 600 scans.

## Wrong guesses

- A block was first allowed four changed rows per scan. At 300 queries/s on `dense`, `customer_open` then took 975 µs against 426 without a copy. A changed row costs
  about 2 µs, so the limit is now one.
- The backlog of 8 s in [speed-of-0.5.0.md](../results/speed-of-0.5.0.md) was not an index build, because the indexes precede the load. Nor does a p50 near the p99 show a stall.
  A cluster that completes 2,750 of 5,000 queries a second during the writes, and 5,500 after their end, has a p50 of 8.2 s and a p99 of 9.0 s.
  That is a calculation. The p99 of 2.7 s of its writes was not reproduced.
- A scan skipped its corrections if the store's last write preceded the copy. That time is zero after a restart, so a copy of an older snapshot served the latest one. A review found that.

## What remains

- A large customer's scan is proportional to its rows: 1.6 ms for the largest. Cached aggregates per chunk would remove that.
- Blocks are added under the copy's mutex, so other scans of that copy wait for up to 20 ms at a time while it grows.
- Row streams use no copy, and two sets of columns share nothing.
