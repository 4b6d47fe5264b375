# The operators of distributed queries

## Problem

0.4.0 ran joins, large groupings, sorts and windows in one PostgreSQL process. TPC-H took 7.1 times DuckDB's time. The servers needed operators
that run any plan, with several threads, in short steps, within a memory limit, and without I/O or threads of their own.
[The manual](../../docs/internals/query-operators.md) describes the result.

## Measurements

`bench/micro/query_operators.cc` and `bench/experiments/query_operators_duckdb.py` run the same queries on the same 4 million rows, with up to
1 million keys, on one thread. All 20 checksums agree. The figures are CPU nanoseconds per row on an AMD EPYC whose 32 cores had a load
of 60 to 150 from other work, so anything that misses the cache varies by up to 1.8 times. They are not alternated with DuckDB's, and
need repeating on an idle machine. Nyala reads runs in memory, whereas DuckDB scans its own in-memory table.

| Case | First version | Last, best to worst | DuckDB, best to worst |
|---|---|---|---|
| `distinct_all` | 22 | 16 to 19 | 48 to 90 |
| `distinct_groups` | 35 | 21 to 26 | 52 to 57 |
| `group_clustered` | 27 | 20 to 26 | 26 to 33 |
| `group_dense` | 29 | 29 to 37 | 49 to 50 |
| `group_sparse` | 30 | 21 to 30 | 46 to 46 |
| `group_text` | 79 | 58 to 70 | 77 to 80 |
| `group_unique` | 52 | 46 to 67 | 124 to 207 |
| `join_anti` | 2.9 | 2.6 to 2.9 | 42 to 44 |
| `join_clustered` | 10 | 4.6 to 5.5 | 38 to 49 |
| `join_dense` | 5.5 | 6.3 to 11 | 11 to 25 |
| `join_range` | 3,024 | 34 to 48 | 353 to 436 |
| `join_selective` | 3.0 | 2.7 to 3.2 | 12 to 12 |
| `join_small` | 1.7 | 1.4 to 1.6 | 2.7 to 24 |
| `join_sparse` | 46 | 32 to 48 | 117 to 143 |
| `join_text` | 121 | 76 to 95 | 302 to 349 |
| `sort_integer` | 177 | 54 to 66 | 148 to 152 |
| `sort_text` | 670 | 133 to 172 | 396 to 402 |
| `window_rank` | 41 | 28 to 37 | 326 to 341 |
| `window_sum` | 48 | 34 to 48 | 582 to 732 |
| `window_whole` | 80 | 60 to 76 | 116 to 119 |

The roofline of a probe that misses the cache is one miss per array, overlapped about ten deep: 10 ns for each of the slot, the code and the
payload. The hashed join is within twice that. A grouping copies each row twice and hashes it twice, about 8 ns in the cache, so it has a factor of 3 left.

## Decisions

**A task runs a whole plan, not one pipeline.** The stages then only rewrite plans, and the choice of the build side and the key filters work
the same way on one server and on many. A coroutine yields the phases, because each decision needs the sizes that the previous phase measured.

**Partial aggregates are rows.** Partitioning the serialized state would have needed a subset writer in each of seven accumulators. With rows,
the exchange, spilling, filters and passing rows through are the same code for every operator. The costs are that a sum of counts needs a cast,
and that a variance has no partial step.

**A run is clustered into 256 partitions, instead of having one buffer per partition.** A small result is one allocation, and the number of consumers
can be chosen afterwards. One partition of one run has about 256 rows, though, which is a short batch.

**Key filters hide rows at the source, before the plan's own filter.** Applying them after it would be cheaper for a very selective filter,
but would need support in both the scan executor and the operators' reader. As a cursor, one class serves tables, inputs and shared nodes.

**A sorted chain with running extremes serves every inequality.** The first version tried all pairs: 3,024 ns per row for 1,000 ranges, against 46 now.
Intervals of very different lengths make the running maximum useless, and the join then tries about half of the pairs. An interval tree would fix that.

## What each change gained

| Change | Case | Before | After |
|---|---|---|---|
| Sort by copying rows into ranges of keys, and skip common prefixes | `sort_integer`, `sort_text` | 177, 670 | 86, 200 |
| Range index | `join_range` | 3,024 | 46 |
| Cluster a run's string bytes with its rows | `group_text` | 79 | 43 to 56 |
| No atomic exchange once the bitmap shows unique keys | `join_clustered` | 5.4 | 4.0 |
| Prefetch the stored codes | `join_sparse` | 35 | 27 |
| Prefetch gathered strings | `join_text` | 83 | 73 |

The last three are the best of six alternating runs. The others are single comparisons.

## What failed, and wrong guesses

- **Sorting row numbers by bucket, without moving the rows.** It saved a copy, but every comparison of a tie and every gathered value missed the
  cache: 42% of the time was in one comparison function. Copying the rows into ranges halved the time, and made the external sort the same code.
- **Prefetching the next partition's arrays** showed no gain in six alternating runs (20 to 34 ns before, 28 to 33 after), and was removed.
- **Judging a partial aggregation by its first 32,768 groups.** Random rows of 190,000 groups look distinct at first. TPC-DS q04 therefore exchanged 2.6 million
  wide rows instead of 190,000 per worker. The number of duplicates in the sample now estimates the number of groups. q04 went from
  1,892 to 349 ms in single runs, but the gateway narrowed its keys at the same time, so the share of this change is unknown.
- **A fixed range of 32,768 rows** exceeded a memory limit of 8 MiB in the first test of spilling. Ranges, runs and the number of workers now follow the limit.
- **Lazy columns nest calls** through every operator of a pipeline, so a long plan of deep expressions could overflow the stack. Such a pipeline is now cut.

## Next steps

1. Groupings of clustered, dense and text keys take 0.6 to 0.8 of the time of DuckDB, not half. Their results pass through `Column`, and each range builds its tables from empty.
2. Runs have no dictionaries, so a low-cardinality text is sent and hashed once per row.
3. A key filter is built only for integers, and only from rows in memory.
4. Spilling has one level: 1/256 of the rows, and all rows of one key, must fit. A window without `PARTITION BY` is evaluated in one step.
5. Workers do not merge their partial groups before an exchange: TPC-DS q39 sends 2.1 of its 2.3 million rows.
6. Joins keep the plan's order. Only the key filters compensate for a bad one.
