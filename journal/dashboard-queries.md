# Queries as dashboard tools write them

**Problem.** Tools generate other SQL than the earlier query sets have. `bench/dashboard_datasets.py` has 20 queries on two new schemas, in the forms that
Grafana, Superset, Metabase and Tableau generate. They were written from knowledge of those tools, not captured from them.

## Each change

CPU time relative to DuckDB's, on 2 million rows without writes, as medians of three runs. The machine had a load average of 60 to 100,
and the versions did not alternate, so only large differences count.

| Query | Change | Before | After |
|---|---|---|---|
| `grafana_errors` | Regular expressions on the servers | 32 | 0.47 |
| `grafana_heatmap` | `ln` and `power` | 19 | 0.69 |
| `gap_fill` | A range join in one scan | 17 | 0.39 |
| `superset_pivot` | `split_part`, with a SIMD search for the delimiter | 2.5 | 0.17 |
| `json_filter` | A SIMD search for the member, which was also computed twice | 1.03 | 0.32 |
| `superset_labels` | Text functions once per dictionary entry and scan, not per block | 0.34 | 0.06 |
| `superset_top_series` | The number of days from the column's histogram, so that aggregating before the join wins. "After" is on 5 million rows | 1.39 | 0.09 |

The first two were cliffs for one reason: with a function that is not pushed, the servers group by its argument, and a path or a duration
has a value for nearly every row.

**Regular expressions.** PostgreSQL's engine cannot be linked into a threaded server, and RE2 takes linear time and bounded memory. Passing the
pattern on unchanged would be wrong: RE2's `\w` is ASCII, its `.` skips newlines, and its case folding equates `k` with the Kelvin sign in both
directions. The gateway therefore parses the pattern and spells out every character set. Functions that return a part of the match stay in the
gateway, because the two engines choose different matches. Spelling out the sets was not enough: RE2 turns `[kK]` into a case-folded letter, so
`[kK]|x` matched the Kelvin sign. The 800 random patterns of the first test had missed that.

**Range joins.**

| Option | Result |
|---|---|
| An aggregating request per outer row | Not built: a round trip each, and a full scan each unless the column ascends with the key |
| `date_bin` for a `generate_series` with a fixed step | Not built: it covers no months, local days or tables of bands |
| **Group by `width_bucket` of all bounds, and join on each group's minimum** | Ordinary SQL, so the fallback needs no code of its own |

The gateway still joins the groups with a nested loop, which is quadratic in the number of bounds: the 8,761 hours of a year took 4 s.

**Cliffs that remain**, at about 2 s for 2 million rows: an array of percentile fractions, `sum(x::numeric)` of doubles, `corr` and `mode`.

**A wrong guess.** On the loaded machine the 16 analyst queries had a geometric mean of 0.43 to 0.56. On an idle one the same code had 1.65.
DuckDB uses all 32 cores for every query, so it suffers more from other load, and much of Nyala's time was in one gateway process.

## Results

An idle 32-core virtual machine ran 3 servers, the gateway, the writer and DuckDB. Each of three runs took the median of 9 executions per query,
alternating between the systems, and the tables have the median run. The scan cache was off, and no table had an index.

```
nyala cluster start --dir D --tservers 3
python bench/analyst_queries.py --dir D --repeats 9 --suites monitoring retail
```

The main table had 5 million rows, of which the newest 7% received 250,000 upserts/s of three or four queried columns. DuckDB's copy was static.
The first 16 queries are of a freight schema that is not in the repository; the `tickets` suite has the same forms. In one further run with
upserts, all 36 answers equalled PostgreSQL's.

The geometric means of the three runs were 0.40, 0.39, 0.41 for those 16, and 0.38, 0.39, 0.39 for the other 20. "Earlier" is one run with the
changes above, but before the servers exchanged rows, selective row scans used all threads, aggregations ran concurrently, and snapshots
and workers started sooner. Those changes were not timed one by one here.

| Query | Nyala ms | DuckDB ms | Ratio, least and greatest | Earlier ms |
|---|---|---|---|---|
| `filtered_join` | 18.5 | 41.5 | 0.42 to 0.46 | 278 |
| `revenue_by_segment` | 18.3 | 40.2 | 0.45 to 0.48 | 516 |
| `latest_with_customer` | 3.3 | 48.8 | 0.07 to 0.07 | 4.6 |
| `recent_events` | 6.8 | 23.9 | 0.26 to 0.30 | 276 |
| `not_picked_up` | 6.4 | 13.5 | 0.47 to 0.52 | 63 |
| `tracking_history` | 8.4 | 6.2 | 1.33 to 1.50 | 23 |
| `latest_event` | 44.5 | 172.0 | 0.24 to 0.26 | 4,988 |
| `top_per_depot` | 9.1 | 58.7 | 0.15 to 0.18 | 30 |
| `weight_percentile` | 23.2 | 43.8 | 0.49 to 0.56 | 30 |
| `json_filter` | 23.6 | 52.2 | 0.44 to 0.50 | 34 |
| `char_group` | 2.8 | 12.7 | 0.22 to 0.25 | 7.1 |
| `union_all` | 5.9 | 3.6 | 1.65 to 1.70 | 11 |
| `shared_cte` | 3.3 | 53.1 | 0.06 to 0.07 | 6.6 |
| `gap_fill` | 4.3 | 8.6 | 0.47 to 0.60 | 7.5 |
| `above_customer_average` | 25.3 | 28.1 | 0.90 to 1.01 | 114 |
| `many_groups` | 53.4 | 47.7 | 1.08 to 1.23 | 1,211 |
| `grafana_series` | 4.6 | 11.6 | 0.36 to 0.42 | 12 |
| `grafana_errors` | 10.2 | 39.8 | 0.25 to 0.26 | 14 |
| `grafana_quantiles` | 59.2 | 75.6 | 0.78 to 0.83 | 76 |
| `grafana_variable` | 4.5 | 9.8 | 0.42 to 0.52 | 5.8 |
| `grafana_logs` | 9.4 | 18.5 | 0.49 to 0.51 | 14 |
| `grafana_heatmap` | 15.9 | 24.2 | 0.61 to 0.73 | 19 |
| `superset_top_series` | 6.8 | 53.0 | 0.12 to 0.13 | 10 |
| `superset_virtual` | 32.4 | 84.3 | 0.37 to 0.38 | 38 |
| `superset_pivot` | 18.7 | 57.4 | 0.33 to 0.33 | 22 |
| `superset_labels` | 6.5 | 54.7 | 0.10 to 0.12 | 8.1 |
| `metabase_weeks` | 10.8 | 35.2 | 0.26 to 0.31 | 16 |
| `metabase_joins` | 10.7 | 24.3 | 0.38 to 0.49 | 30 |
| `metabase_bins` | 11.3 | 24.4 | 0.41 to 0.47 | 17 |
| `metabase_custom` | 9.8 | 16.2 | 0.58 to 0.65 | 13 |
| `metabase_stages` | 38.3 | 50.6 | 0.74 to 0.83 | 175 |
| `tableau_quarters` | 8.0 | 31.5 | 0.25 to 0.27 | 10 |
| `tableau_weeks` | 16.0 | 29.0 | 0.52 to 0.55 | 51 |
| `tableau_contains` | 9.9 | 40.7 | 0.24 to 0.26 | 11 |
| `tableau_top_filter` | 11.1 | 41.8 | 0.26 to 0.30 | 18 |
| `tableau_cohorts` | 60.2 | 55.3 | 1.06 to 1.12 | 5,518 |

The five queries of `bench/compare_duckdb.py` that had been slower than DuckDB, with 12 million rows, 7 executions and no writes. **Three still
are, and one ties.** `largest_orders` and `store_days` take over twice DuckDB's CPU time for their many groups. `distinct_users` takes the same CPU
time, but keeps only half of the cores busy.

| Query | Nyala ms | DuckDB ms | Ratio, least and greatest |
|---|---|---|---|
| `distinct_users` | 81.3 | 48.9 | 1.54 to 1.80 |
| `url_search` | 17.2 | 16.8 | 0.98 to 1.05 |
| `discount_revenue` | 3.6 | 5.7 | 0.45 to 0.84 |
| `largest_orders` | 112.0 | 39.3 | 2.75 to 2.87 |
| `store_days` | 47.0 | 25.4 | 1.79 to 1.87 |

## PostgreSQL's parallel query

A parallel worker cannot read a Nyala table, so `bench/experiments/parallel_gateway_scan.py` stands in for it with one new session per
part of the key range. The query groups by `md5` of the key, which the servers cannot compute. Milliseconds, as medians of three runs on
an idle 32-core machine with 3 servers:

| Parts | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| 10,000 rows | 22 | 26 | 35 | 50 | 80 |
| 5 million rows | 4,712 | 2,767 | 1,530 | 1,065 | 658 |

It would gain 3 times on 4 cores and 7 times on 16. A session's start includes authentication, which a worker's does not. It was not built:
production's gateways have 4 cores that all sessions share, each worker would connect to every tablet server, and pushing one function
gains 15 to 70 times.
