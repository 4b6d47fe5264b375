# Time buckets and the choice of a distributed query

**Problem.** On an idle 32-core machine, `nyala bench --profile wide` used 23.5 cores in the tablet servers at 86c60e91, against 20.0 in 0.4.0.
The p99 of all queries rose from 70 to 220 ms. In `dense`, scans rose from 1.3-1.6 to 1.9 cores.

**Cause.** With 24 servers, the long-scan threads used 165 ms of CPU per second instead of 25, and their profile showed the exchange of distributed queries.
PostgreSQL gives `date_trunc('hour', promised_at)` as many values as its column. So it estimated 57,596 groups for `late_by_hour`, which had 2,075.
That exceeds `nyala.distributed_query_rows`, and 15% of the queries exchanged their groups between the servers.

| Option | Result |
|---|---|
| A key computed from timestamp columns counts as one value, in that choice alone | Chosen. A query with very many buckets and few other groups merges them in the gateway, as in 0.4.0 |
| Divide the range of the column's histogram by the bucket's width | Not built. It needs a rule per function, and misses that a filter on `created_at` also narrows `promised_at` |
| Lower the path's own row estimate | Not built. An underestimate could choose nested loops above it |

## Measurements

"Before" is 48356514, and "after" adds only this change. The compared versions ran at the same time for 12 s, after `ANALYZE`, with `--threads=2`,
on 32 cores with a load average of 25 to 124. So only figures at the same position within one table and comparison are comparable. The full profiles were not repeated.

`--tservers 24 --tablets 600 --rows 2400000 --active-rows 200000 --write-rate 30000 --batch-rows 400 --query-rate 40`, in two comparisons:

| | Before | After | 0.4.0 | After |
|---|---|---|---|---|
| Servers, cores | 2.79, 3.07, 3.08 | 2.47, 2.72, 2.74 | 2.69, 2.65, 3.47 | 2.56, 2.65, 3.60 |
| Scans, cores | 0.57, 0.63, 0.59 | 0.52, 0.55, 0.55 | 0.47, 0.47, 0.57 | 0.52, 0.53, 0.75 |
| `late_by_hour`, p50 ms | 51, 24, 29 | 20, 11, 14 | 16, 15, 18 | 15, 14, 17 |
| `track`, p50 ms | 3.3, 2.1, 2.4 | 3.5, 2.3, 2.3 | 1.9, 1.9, 2.5 | 2.4, 2.5, 3.9 |
| All queries, p99 ms | 91, 37, 39 | 59, 21, 23 | 35, 30, 32 | 27, 23, 33 |

`--tservers 3 --tablets 24 --rows 3000000 --active-rows 800000 --write-rate 50000 --batch-rows 500`, at 100 queries/s:

| | 0.4.0 | Before | After |
|---|---|---|---|
| Scans, cores | 0.41, 0.32, 0.28 | 0.47, 0.36, 0.43 | 0.41, 0.33, 0.34 |
| `track`, p50 ms | 2.2, 1.4, 1.7 | 3.0, 1.9, 2.1 | 2.8, 1.9, 2.1 |
| All queries, p99 ms | 17.2, 9.0, 9.6 | 21.7, 12.7, 15.3 | 16.7, 9.7, 11.1 |

## Wrong guesses

- Short runs right after the load often kept the old plan, probably because the gateway had no statistics yet. Their profiles showed no cause.
- The 20 ms retransmission timeout: it adds about 150 retransmissions to 369,000 segments.
- Timestamp fetches: [their own measurement](../results/cost-of-the-timestamps.md) had shown no increase in `wide`.

## What remains

- `track` takes about 0.5 ms longer than in 0.4.0, and 1.4 ms in the worst run. It now waits for a timestamp fetch, and passes the shared client twice.
  That process used 0.06 cores, so it is not saturated, but on the loaded machine it waited about 0.15 ms for a CPU per wakeup. The two were not measured separately.
  Query admission exempts a latest read of one tablet. Its share of the other queries' tail was not measured.
- With 24 servers, scans use 9 to 31% more CPU than in 0.4.0. The added samples are in `mi_malloc`, `read_block_changes` and hash grouping, which suggests
  that [corrections](scan-cache-corrections.md) and margins do not pay at 40 queries/s. With 6 servers and 100 queries/s, one run used 28% less than 0.4.0.
- The threshold ignores the number of servers, although an exchange grows with its square. `top_customers` is estimated at 13,900 groups, not far below it.
