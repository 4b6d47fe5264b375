# Interfaces and components, up to 0.3.0

The complete runs behind the figures of [results.md](../../docs/results.md).

## SQL statements

`scripts/with-toolchain python bench/interface_rates.py` starts 6 tablet servers and one gateway, loads
4 million rows of 9 columns, runs each scenario for 4 s and checks every answer. These are the lowest
and highest of three runs on an idle 32-core AMD EPYC virtual machine, which also ran the clients.
The CPU times include opening the connections.

| Statement | Connections | Per second | Target | Gateway CPU for each |
|---|---|---|---|---|
| `COPY`, CSV | 4 | 2.3 to 2.4 million rows | 1 million | 1.4 to 1.5 µs |
| Guarded upserts, `unnest` of 1,000-element text arrays | 4 | 455,000 to 506,000 rows | 250,000 | 4.1 to 4.7 µs |
| Guarded upserts, `VALUES` of 1,000 rows | 4 | 341,000 to 381,000 rows | 250,000 | 7.6 to 8.6 µs |
| One guarded upsert, prepared | 256 | 45,000 to 51,000 | 50,000: met in one run | 238 to 271 µs |
| The same, not prepared | 256 | 31,000 to 45,000 | | 330 to 424 µs |
| One row by key, prepared | 256 | 53,000 to 63,000 | 100,000: missed | 214 to 243 µs |
| The same, not prepared | 256 | 47,000 to 54,000 | | 283 to 305 µs |
| The same, prepared | 1 | 2,100 to 2,500 | | 149 to 175 µs |
| 100 rows by key, with `IN` | 64 | 779,000 to 874,000 rows | | 8.0 to 8.9 µs |
| An aggregate of 0.2% of the rows, filtered on a non-key column | 300 | 1,500 to 3,400 | 2,000: met in one run | 1.9 to 3.6 ms |
| Connect and read one row | 1 | 69 to 76 | | 11 to 13 ms |
| `SELECT 1`, for comparison | 256 | 189,000 to 221,000 | | 53 to 60 µs |

One-row statements are limited by process wake-ups, so use a connection pool, prepare statements and
send many keys per statement. [The journal](../design/short-requests.md) has the profile.

## C++ client

`build/release/bench/client_benchmark` measures the CPU time of the client's thread against mock
servers on loopback. The figures are from a 32-core AMD EPYC machine under other load.

| Operation | CPU time, range of three runs | Without system calls |
|---|---|---|
| Write 1,000 rows of 9 columns to 48 tablets on 6 servers | 153 to 233 µs | 95 to 164 µs |
| The same to 3,000 tablets on 60 servers | 788 to 1,231 µs | 362 to 712 µs |
| Aggregate 48 tablets on 6 servers | 105 to 116 µs | 28 to 39 µs |
| Aggregate 3,000 tablets on 60 servers | 897 to 955 µs | 299 to 350 µs |
| Read one key | 43 to 48 µs | 13 to 15 µs |

The [interface benchmark](#sql-statements) runs one client thread against 6 real tablet servers:

| Scenario | Range of three runs | Client CPU |
|---|---|---|
| One scanner streams 4 million rows of 9 columns | 2.4 to 2.5 GB/s of decoded columns | 0.4 s per GB |
| 90,000 sessions, each with its own client ID, take turns to increment one random row; 4,096 are in flight | 356,000 to 486,000 rows/s | 2.1 to 2.9 µs per row |

The retry records of those sessions took 33 MB per server. That is about 60 bytes for each client ID on each of the
server's 6 replicas, and further writes replace them.

## Python client

`bench/interchange_rates.py --rows 3000000 --columns N python` runs the same work in Python and in C++, on the
[cluster and rows of the import benchmark](#import-and-export). Python's time includes the conversion from or to
Arrow; C++ starts and ends with its own batches. Each cell has Python's rows per second, and its share of the C++ rate,
as the lowest and highest of three runs.

| Work | 10 columns | 40 columns |
|---|---|---|
| `upsert` of 1,000 rows at a time | 423,000 to 427,000; 96 to 100% | 218,000 to 228,000; 88 to 97% |
| One `upsert` of all rows | 3.2 to 4.1 million; 95 to 122% | 1.05 to 1.16 million; 84 to 99% |
| `scan` of all rows and columns | 5.4 to 6.0 million; 96 to 105% | 1.06 to 1.74 million; 99 to 102% |

`connect` lets glibc's allocator keep up to 32 MiB of freed memory, for the whole process.

## Import and export

`scripts/with-toolchain python bench/interchange_rates.py --rows N --columns N` times each command from start to exit,
and checks the stored rows. Its cluster has 3 tablet servers and 3 replicas on one disk. Keys are random integers, and the
other columns are integers, doubles, short strings and timestamps.

These are millions of rows per second: the lowest and highest of three runs on an otherwise idle 32-core AMD EPYC
machine. The input has 3 million rows, or 1 million for CSV and JSON Lines of 40 columns.

| Command | 10 columns | 40 columns |
|---|---|---|
| `import`, Parquet | 2.7 to 3.1 | 1.14 to 1.20 |
| `import`, CSV | 2.2 to 2.6 | 0.60 to 0.67 |
| `import --create`, CSV | 1.3 to 1.4 | 0.31 to 0.32 |
| `import`, JSON Lines | 1.02 to 1.04 | 0.26 to 0.27 |
| `import --create`, JSON Lines | 0.67 | 0.16 to 0.17 |
| `export`, Parquet | 3.7 to 4.0 | 0.88 to 1.23 |
| `export`, CSV | 3.4 to 3.8 | 0.76 to 0.96 |
| `backup` | 3.1 to 3.4 | 0.76 to 1.07 |
| `restore` | 3.3 to 3.6 | 1.26 to 1.38 |

With 1,000 rows, each command takes 0.09 to 0.16 s. Files are streamed: on 16 cores, 1 million rows of 40 columns take
about 480 MiB to import from Parquet, and 330 MiB to export to it.

## Analyst queries

`bench/analyst_queries.py` runs each query alternately through the gateway and in DuckDB in memory, and
then checks the answers against PostgreSQL's own tables.

```
nyala cluster start --dir D --tservers 3
scripts/with-toolchain python bench/analyst_queries.py --dir D
```

These are medians of five runs on 5 million bookings, 10 million steps and 350,000 accounts, without writes. The 32-core virtual machine
had a load average of 65 to 100 from other work, so the figures of both systems are rough. The geometric mean of the ratios is 0.64.
They are from 0.3.0, which did not validate stored JSON: that makes a filter on a member two to five times slower.

| Query | Nyala ms | DuckDB ms | Ratio |
|---|---|---|---|
| `filtered_join` | 267 | 183 | 1.45 |
| `large_dimension` | 585 | 284 | 2.06 |
| `outer_dimension` | 25 | 170 | 0.15 |
| `newest_with_name` | 32 | 515 | 0.06 |
| `child_join` | 258 | 89 | 2.90 |
| `anti_join` | 84 | 41 | 2.05 |
| `reference_lookup` | 27 | 38 | 0.70 |
| `last_step` | 4234 | 793 | 5.34 |
| `last_per_show` | 48 | 611 | 0.08 |
| `top_per_venue` | 17 | 189 | 0.09 |
| `percentile` | 60 | 120 | 0.50 |
| `json_filter` | 225 | 227 | 0.99 |
| `char_group` | 8 | 56 | 0.14 |
| `union_all` | 12 | 20 | 0.59 |
| `shared_cte` | 6 | 260 | 0.02 |
| `range_join` | 287 | 24 | 11.92 |
| `correlated_average` | 395 | 130 | 3.05 |
| `many_groups` | 718 | 366 | 1.96 |

The slowest relative to DuckDB are `range_join`, which sends one request per outer row, and `last_step`, a `DISTINCT ON` with 5 million
groups that the gateway sorts. Joins of two large tables pass one side through the gateway.

## Scan execution

These figures are from a 32-core AMD EPYC (Zen 5) virtual machine that was also running other
loads, unless stated.

### The executor alone

`build/release/bench/scan_kernels`, on one core, gives ranges over several runs. A *request* covers
50 tablets of 1,700 rows, from decoding the plan to the partial result. The *merge* combines 60 of them.

| Case | Like | Scan, ns per row | Request, µs | Merge, ms |
|---|---|---|---|---|
| `few_groups` | `status_board` | 1.8 to 2.0 | 120 to 170 | 0.03 to 0.05 |
| `time_bins` | `late_by_hour`, with 33,000 groups | 3.6 to 4.5 | 530 to 860 | 8 to 12 |
| `skewed_groups` | `top_customers` | 2.7 to 6.4 | 220 to 310 | 0.12 |
| `selective_top` | `customer_open` | 0.6 to 1.2 | 28 to 41 | 0.2 to 0.3 |
| `lookup_distinct` | `depot_join` | 2.4 to 3.0 | 210 to 310 | 1.5 to 3.0 |
| `sparse_keys` | A million integer groups | 33 to 50 | | |
| `text_keys` | A million text groups | 56 to 66 | | |
| `point_read` | `track` | | 6 to 8 | |

### Against DuckDB

`bench/compare_duckdb.py` runs each query alternately through the gateway
and in DuckDB 1.4.3 in memory, on the same rows and cores, and checks that the answers agree. The
tables show medians. A ratio is Nyala's figure over DuckDB's.

```
nyala cluster start --dir D --tservers 6
scripts/with-toolchain python bench/compare_duckdb.py --dir D --rows 12000000
```

The median of three such runs with `--repeats 7`, on an otherwise idle machine, just after the load:

| Query | Nyala ms | DuckDB ms | Time ratio, least and greatest | CPU ratio |
|---|---|---|---|---|
| `events_by_day` | 6.4 | 7.4 | 0.82 to 0.86 | 0.20 |
| `null_averages` | 9.4 | 36.0 | 0.25 to 0.29 | 0.11 |
| `distinct_users` | 185.3 | 60.0 | 2.95 to 3.21 | 0.46 |
| `top_users` | 17.7 | 36.1 | 0.45 to 0.52 | 0.34 |
| `top_urls` | 57.6 | 64.0 | 0.82 to 0.91 | 0.61 |
| `url_search` | 24.0 | 16.7 | 1.41 to 1.44 | 1.03 |
| `referrers` | 7.9 | 32.7 | 0.24 to 0.25 | 0.16 |
| `duration_classes` | 4.5 | 28.3 | 0.15 to 0.16 | 0.06 |
| `funnel` | 4.7 | 31.3 | 0.15 to 0.16 | 0.04 |
| `slowest_events` | 4.7 | 14.2 | 0.31 to 0.36 | 0.05 |
| `pricing_summary` | 8.4 | 32.5 | 0.24 to 0.27 | 0.14 |
| `discount_revenue` | 5.9 | 4.5 | 1.04 to 1.39 | 0.32 |
| `monthly_revenue` | 10.7 | 56.2 | 0.19 to 0.23 | 0.11 |
| `top_products` | 34.3 | 66.0 | 0.48 to 0.52 | 0.26 |
| `largest_orders` | 418.0 | 50.2 | 7.67 to 10.29 | 2.23 |
| `store_days` | 52.4 | 28.6 | 1.83 to 1.90 | 1.10 |
| `shipping_delays` | 7.2 | 21.0 | 0.34 to 0.42 | 0.14 |
| `distinct_products` | 55.3 | 132.3 | 0.33 to 1.79 | 0.12 |
| `state_revenue` | 13.0 | 29.6 | 0.43 to 0.48 | 0.13 |
| `order_range` | 2.3 | 3.3 | 0.65 to 0.91 | 0.45 |

**Five queries are slower than in DuckDB.** `largest_orders` (3 million groups of similar size) and
`distinct_users` wait for the last merge on one client thread, and `store_days` probably for the merges
on each server. `discount_revenue` takes a third of the CPU time, but few threads. The cause for
`url_search` is not known: with 6 million rows on 6 cores its ratio is 0.48.

With `--datasets shipments --repeats 31`, on 30 million rows, 6 servers and 32 cores, while
`nyala bench --dir D --profile dense --query-rate 0` writes 250,000 rows/s. This is one run, on a machine
that had other work. The targets are a time ratio of 0.5, and of 0.33 for `all_time`.

| Query | Nyala ms | DuckDB ms | Time ratio | CPU ratio |
|---|---|---|---|---|
| `status_board` | 5.8 | 22.9 | 0.25 | 0.13 |
| `all_time` | 7.0 | 59.0 | 0.12 | 0.06 |
| `late_by_hour` | 9.7 | 143.5 | 0.07 | 0.03 |
| `top_customers` | 7.1 | 24.0 | 0.30 | 0.18 |
| `depot_join` | 8.8 | 53.5 | 0.16 | 0.08 |

## Scan cache

`build/release/bench/dashboard_queries` models one server of `full`: 50 tablets of a million rows, a sixtieth of the
writes, and 0.6% of the rows active. The figures are mean CPU milliseconds per query on one thread, with the range of three
runs, on a 32-core AMD EPYC virtual machine that was busy with other work. It checks the cached answers that it compares.

| Query | Cache off | 20 queries/s | Hit rate | 600 queries/s | Hit rate |
|---|---|---|---|---|---|
| `status_board` | 10.9 to 13.6 | 2.0 to 2.6 | 93% | 1.8 to 1.9 | 93% |
| `all_time` | 56 to 69 | 4.5 to 5.9 | 98% | 2.5 to 2.7 | 99% |
| `late_by_hour` | 20 to 24 | 3.1 to 4.0 | 92% | 2.7 to 2.9 | 93% |
| `top_customers` | 29 to 35 | 9.0 to 12.9 | 89% | 5.7 to 6.1 | 92% |
| `depot_join` | 21 to 27 | The same | 0 | The same | 0 |
| `customer_open` | 6.1 to 7.6 | The same | 0 | The same | 0 |

The cache then holds at most 26 and 12 MB. At 20 queries/s, relative to the same queries with the cache off:

| Traffic | CPU time of `status_board` | Its hit rate | CPU time of the other aggregates | Cache size |
|---|---|---|---|---|
| A constant that never repeats | 0.98 to 1.00 | 0 | 0.90 to 1.01 | 0 |
| A random window in each query | 0.56 to 0.57 | 78% | 0.11 to 0.60 | 149 MB |
| Scattered updates | 1.03 to 1.05 | 0.2% | 0.98 to 1.05 | 9 MB |

## Storage

`build/release/bench/tablet_stores` drives the stores and the scan executor on one thread with the
benchmark's 40-column table. These are CPU times from single runs on a 32-core AMD EPYC virtual
machine that was busy with other work; runs differ by up to 30%.

| | 12 tablets of 625,000 rows | 600 tablets of 10,000 rows |
|---|---|---|
| Insert | 0.9 µs | 2.4 µs |
| First flush of a row | 0.5 µs | 0.8 µs |
| Disk per row | 62 bytes | 67 bytes |
| Memory per row, all columns | 170 bytes | 212 bytes |
| Point read of 40 columns from cached pages | 7 µs | 10 µs |
| Opening a tablet and pruning its blocks one by one | 24 µs | 1.1 µs |

The write mix, with a flush every 30 s. Scans are the status board, per row, without and with writes.

| Active rows | Apply | Flush | Scan of all rows | Scan of the newest sixth | Bytes flushed per byte of log |
|---|---|---|---|---|---|
| Newest 0.6% | 0.7 µs | 0.3 µs | 1.8, 1.8 ns | 2.9, 3.0 ns | 0.74 |
| Newest 7% | 0.8 µs | 0.4 µs | 1.3, 1.6 ns | 2.1, 2.7 ns | 0.82 |
| Scattered 7% | 1.6 µs | 0.6 µs | 1.6, 1.8 ns | 2.6, 2.7 ns | 0.87 |
| Newest 60% | 1.5 µs | 0.6 µs | 1.4, 1.8 ns | 2.2, 2.8 ns | 1.07 |
| Newest 7%, 600 tablets | 2.0 µs | 1.3 µs | 2.1, 2.1 ns | 7.5, 8.0 ns | 0.80 |

| Other cases | Cost |
|---|---|
| Undo on disk | 53 bytes per write |
| Scan with no cached page, from the operating system's cache | 5 to 12 ns per row |
| 4 million random keys into one tablet | 1.5 µs per insert, and 4.9 µs and 270 bytes of flushes and merges |
| Scan of a five-minute-old leased snapshot of 625,000 rows (`bench/history_retention`) | 49 to 54 ms, and 3 ms when repeated, against 1.3 ms for a fresh one |
| An upsert of 10 columns with a row program, relative to one with a version guard (`bench/row_programs`) | 1.1 times with `IS NULL OR`, 1.2 with `coalesce` of all columns and 1.4 with `IS DISTINCT FROM`; up to 1.6 in entries of one row |

`write_uncached` gives the 12 large tablets, 465 MB on disk, 16 MiB each of cache and write buffers. Their files are
in the operating system's cache. Medians of three runs of 2 million writes, or two for the first row:

| Active rows | Apply | Flush | Deferred writes | Bytes flushed per byte of log |
|---|---|---|---|---|
| Newest 7% | 2.4 µs | 1.6 µs | 55% | 1.8 |
| Scattered 7% | 20 µs | 5.8 µs | 75% | 2.0 |
| Newest 60% | 17 µs | 4.7 µs | 76% | 2.5 |
