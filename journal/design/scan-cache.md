# Scanning only what changed

## Problem

On a server of `full`, with 50 tablets of a million rows, the mix cost 15 to 20 ms of CPU per query. Four cores could not
serve 600 queries/s, although over nine tenths of the recent rows were the same as in the previous query. A filter that
pruned every block still cost 1.3 to 2.0 ms, in cache misses on block headers and slots.

All figures are CPU milliseconds per query from `bench/micro/dashboard_queries.cc`, on a machine with a load of 50 to 100 on
32 cores. It runs the variants in one process, at the same snapshots and in random order, so ratios are more reliable than times.

## Each change

| Change | Case | Before | After |
|---|---|---|---|
| Contiguous statistics per rowset, and pruning of ranges | Everything pruned | 1.44 to 1.85 | 0.04 to 0.06 |
| The same | `status_board` | 14.1 to 18.2 | 10.9 to 13.6 |
| The same | `customer_open` | 8.9 to 11.1 | 6.1 to 7.6 |
| A cache keyed by the constants of `IN` (one run) | `status_board` at 20; 600 queries/s | 11.4; 11.9 | 9.0; 3.0 |
| The same | `all_time` | 58; 61 | 59; 35 |
| Slices, which take those constants out of the key | `status_board` | 9.0; 3.0 | 2.0 to 2.6; 1.8 to 1.9 |
| The same | `all_time` | 59; 35 | 4.5 to 5.9; 2.5 to 2.7 |

Three of twelve regions give 220 keys, so without slices most queries missed. What remains of `status_board` is mostly the block at
the start of the window and the blocks with active rows, in each tablet.

## The size of an entry

One entry per block or tablet was rejected on paper: a result with 33,000 or 100,000 groups is nearly as large for one
tablet as for the server, so entries span tablets.

The first version sized an entry by its result, at 8 rows per byte of state, which put all recent rows of `top_customers`
into one entry. **That was a wrong guess.** It ignored the deletions, 0.7 a second among a server's recent rows, each of which
invalidates a whole entry. An experiment that was meant to show the cost of small entries showed them to be better at low rates.

| Mean (p99) | Sized by result | Always 262,144 rows (one run) | Small, then combined |
|---|---|---|---|
| `top_customers`, 20 queries/s | 18.4 to 19.1 (33 to 52) | 9.8 (22) | 9.0 to 12.9 (18 to 36) |
| `top_customers`, 600 queries/s | 4.6 to 4.9 (28 to 37) | 8.0 (16) | 5.7 to 6.1 (19 to 25) |
| `depot_join`, 20 queries/s | 7.9 to 8.3 (25 to 31) | 4.7 (10) | 4.3 to 5.6 (8 to 12) |
| `depot_join`, 600 queries/s | 2.8 to 3.0 (18 to 24) | 3.8 (7) | 3.3 to 3.5 (10 to 11) |

The last column was chosen. An entry that has survived many hits shows that scans are frequent relative to changes, so no
rate has to be estimated. The commit "Prune ranges of blocks, and cache partial aggregates" has the first design.

## Validity

A version is the store timestamp of a block's last change in the columns read, which storage already kept for its undo
logic. Store timestamps are distinct and ascending, so equal transaction timestamps need no special case, and the maximum over
a range identifies its contents. A version at or before the snapshot also means that the scan reverts nothing.

Slicing evaluates aggregates on rows that the query excludes. `sum(a / b) WHERE b = 2` then divides by zero, so no error of a
build is reported: the blocks are read again with the query's own plan.

## Bounding the loss

With scattered updates, entries are built and almost never hit. A build allowance of 1/64 of the scanned rows cost 6.6% for
`status_board` in one run, and 1/128 costs 3.3 to 4.7%. The first token bucket also waited until it could build all missed rows, so a small table
stopped caching for about 30 scans after one write. It now starts at a quarter.

## The order of reads

Workers used to take turns, so under overload every read aged together. They now run by due time. This was measured only
with `nyala bench` on the loaded machine: 3 servers with one scan thread each, 9 million rows, no cache, both orders at the same time.

| Load | Taking turns | Due time |
|---|---|---|
| 250 queries/s: `status_board` p99 in three pairs | 40, 150, 301 ms | 34, 25, 92 ms |
| 550 queries/s, past capacity: its p50 | 4.0, 1.2, 4.3 s | 3.1, 2.7, 5.6 s |
| 1,300 queries/s for 10 s: the slowest of 13,000 queries | 30.7 s | 30.3 s |

The tail improved below capacity, though the noise is as large as the gain. Past capacity there was no measurable gain: both served
about 325 queries/s without a collapse. Scans then used only 0.33 to 0.52 cores per server, and it is not known whether
`QueryAdmission` or the machine's load limited them.

## Not built

- Entries for `ORDER BY ... LIMIT`. `customer_open` is now the largest share of the mix, at 0.7 ns per row.
- Entries of single blocks that change every few scans.
- Sharing one pass among concurrent scans.

## Distinct counts

The model of one server showed `depot_join` five times cheaper with the cache. On 60 machines with 3 billion rows it was slower: 89 to 115 ms
against 38 to 65 ms without writes, alternating `nyala.scan_cache` in one connection, and a p50 of 556 ms against 50 ms in runs with writes.
The likely cause is that every entry holds most of the 90,000 trucks for its groups. That was not profiled, and why the model
differs was not known, and such plans bypassed the cache.

The cause was that a merge adds a margin to the range of a bitmap, so each generation of combined entries was up to twice as wide. Bitmaps are now written without margins, and [cached again](query-capacity.md#changes).
