# The baseline

**Problem.** A speedup needs a fixed commit to compare with, and runs vary too much to compare one
with one.

**Choice.** The baseline is `4c5fa2796f59e978532c35b7377a0b292624d981` (tag `baseline`), the first
commit that runs the whole job. The figures below are the sum of all changes since; the other
entries have the gain of each change by itself.

## Method

The machine is a VM with 32 AMD EPYC vCPUs, otherwise idle, on a shared host. Each profile ran on a
fresh VM. Release builds of two commits ran alternately, baseline first, three times each, without
warm-up runs. No run was discarded.

```sh
flags="--duration 15 --quiet-duration 3 --connections 20 --no-table-check --json"
nyala bench --profile dense $flags
nyala bench --profile wide --writers 4 $flags
```

All 12 runs passed their checks: 248 recomputed answers per baseline run and 36 per newer run, which
samples less often. The final comparison of the whole table was off.

The runs are short. Each has 1,500 queries during writes, 72 to 435 per type, so a type's p99 is one
of its five slowest samples, and the maximum or next to it for the rare types. Fifteen seconds do
not show the steady state of flushes and compactions. "Quiet" is the 3 s between load and writes.

In the tables, each cell lists runs 1, 2 and 3. Cores, scan time and memory are the tablet servers'.

## `dense`: the baseline against `d9ca733`

| Figure | Baseline | `d9ca733` |
|---|---|---|
| Load, 1,000 rows/s | 837, 1005, 992 | 1502, 1559, 1520 |
| Writes, 1,000 rows/s | 250.0, 250.0, 250.0 | 250.0, 250.0, 250.0 |
| Cores, during writes | 12.1, 11.5, 11.5 | 5.5, 5.3, 5.4 |
| Cores, quiet | 7.1, 7.0, 7.3 | 2.5, 2.3, 2.3 |
| Scan ns/row, during writes | 14.5, 13.8, 13.9 | 4.3, 4.2, 4.2 |
| Scan ns/row, quiet | 13.3, 13.3, 13.7 | 4.2, 4.1, 4.0 |
| Resident GB, during writes | 40.5, 40.5, 40.4 | 21.4, 21.2, 21.0 |
| Resident GB, quiet | 39.2, 39.2, 39.2 | 20.4, 20.6, 20.1 |
| Disk writes MB/s, during writes | 83, 79, 78 | 89, 84, 90 |

| p50/p99 during writes, ms | Baseline | `d9ca733` |
|---|---|---|
| Acknowledgement | 4.0/17.2, 3.7/12.8, 3.8/13.5 | 3.8/11.7, 3.7/10.3, 3.9/11.6 |
| `status_board` | 9.8/25.0, 9.1/26.5, 9.3/25.0 | 6.1/11.8, 5.9/11.3, 6.2/11.1 |
| `all_time` | 28.1/42.0, 27.6/39.1, 27.7/42.0 | 10.2/14.5, 10.3/16.3, 10.2/15.8 |
| `late_by_hour` | 15.4/27.4, 14.3/29.2, 14.4/28.9 | 12.0/16.8, 11.9/19.4, 12.0/16.9 |
| `top_customers` | 35.2/59.0, 22.5/34.2, 22.3/35.0 | 17.0/24.9, 16.9/21.9, 17.7/24.1 |
| `customer_open` | 6.5/22.1, 6.0/21.9, 6.3/19.3 | 6.0/10.2, 5.9/10.7, 5.8/10.0 |
| `depot_join` | 15.0/27.8, 12.3/23.5, 12.7/25.9 | 13.5/18.8, 12.0/19.3, 12.6/18.7 |
| `track` | 2.1/8.6, 2.1/6.2, 2.0/9.4 | 1.7/5.6, 1.7/5.8, 1.7/6.4 |
| All queries | 9.8/46.0, 9.0/34.7, 9.4/35.0 | 6.5/18.8, 6.3/19.3, 6.5/19.9 |

| Quiet p50, ms | Baseline | `d9ca733` |
|---|---|---|
| `status_board` | 7.8, 7.6, 8.0 | 4.9, 4.8, 4.6 |
| `all_time` | 27.6, 26.3, 26.8 | 9.0, 9.0, 8.4 |
| `late_by_hour` | 13.8, 13.2, 13.7 | 11.3, 11.2, 9.5 |
| `top_customers` | 20.0, 22.8, 20.2 | 15.3, 13.5, 14.4 |
| `customer_open` | 4.2, 4.2, 4.3 | 4.2, 4.2, 4.1 |
| `depot_join` | 10.5, 10.6, 10.7 | 12.5, 10.4, 10.4 |
| `track` | 1.2, 1.4, 1.5 | 1.0, 1.1, 1.0 |
| All queries | 7.9, 7.7, 8.0 | 5.1, 4.9, 4.7 |

By medians, the p99 of all queries fell from 35 to 19 ms with half the cores and half the memory,
and the load is 1.5 times as fast. The p50 of acknowledgements and `depot_join` did not change, that
of `customer_open` hardly did, and disk writes rose by 12%.

## `wide`: the baseline against `4f6f71b`

| Figure | Baseline | `4f6f71b` |
|---|---|---|
| Load, 1,000 rows/s | 903, 939, 772 | 843, 1041, 836 |
| Writes, 1,000 rows/s | 249.3, 249.3, 248.5 | 249.9, 249.7, 249.8 |
| Cores, during writes | 25.7, 25.0, 24.7 | 20.8, 20.1, 19.9 |
| Cores, quiet | 12.6, 13.1, 13.2 | 11.3, 10.3, 13.1 |
| Scan ns/row, during writes | 14.6, 15.0, 13.4 | 8.0, 7.8, 7.3 |
| Scan ns/row, quiet | 14.3, 13.8, 14.3 | 9.1, 8.1, 9.5 |
| Resident GB, during writes | 37.5, 38.0, 38.4 | 33.7, 33.8, 33.5 |
| Resident GB, quiet | 35.7, 36.7, 37.1 | 31.6, 31.9, 31.8 |
| Disk writes MB/s, during writes | 344, 331, 417 | 173, 183, 204 |
| Disk writes MB/s, quiet | 1, 24, 1 | 165, 160, 282 |

| p50/p99 during writes, ms | Baseline | `4f6f71b` |
|---|---|---|
| Acknowledgement | 43/174, 72/1222, 48/165 | 23/80, 26/213, 21/46 |
| `status_board` | 49/187, 81/1176, 53/166 | 21/73, 25/235, 19/36 |
| `all_time` | 79/263, 122/1248, 79/223 | 25/68, 29/354, 23/42 |
| `late_by_hour` | 58/214, 92/1078, 65/198 | 30/67, 33/258, 27/44 |
| `top_customers` | 80/233, 86/1155, 61/131 | 32/95, 32/272, 27/36 |
| `customer_open` | 39/192, 75/1193, 46/178 | 20/57, 23/179, 18/33 |
| `depot_join` | 95/233, 105/913, 72/193 | 37/73, 40/326, 33/52 |
| `track` | 11/89, 24/929, 12/53 | 4.3/31, 5.9/115, 3.7/14 |
| All queries | 46/214, 81/1122, 50/176 | 21/67, 24/255, 19/42 |

| Quiet p50, ms | Baseline | `4f6f71b` |
|---|---|---|
| `status_board` | 8.0, 8.2, 8.6 | 6.9, 6.5, 7.6 |
| `all_time` | 21.9, 22.4, 27.3 | 9.2, 9.0, 9.7 |
| `late_by_hour` | 14.1, 14.6, 16.7 | 11.9, 11.5, 14.0 |
| `top_customers` | 27.2, 24.6, 28.8 | 17.3, 15.2, 18.4 |
| `customer_open` | 5.8, 6.0, 6.4 | 5.3, 5.6, 6.4 |
| `depot_join` | 27.4, 27.0, 29.3 | 18.2, 16.9, 19.4 |
| `track` | 1.3, 1.4, 1.4 | 1.2, 1.2, 1.3 |
| All queries | 8.1, 8.2, 8.8 | 7.0, 6.7, 8.0 |

During writes, the median of every p50 fell by half or more, and the ranges do not overlap. The p99
ranges do: over all queries, the newer commit's worst run is slower than the baseline's two better
ones, so three runs do not establish a p99 ratio. The load is no faster. The newer commit still writes
to disk in the quiet phase, probably flushes left from the load, so its quiet figures include
background work.

## Earlier baseline runs of `wide`

These ran on the same machine type for 20 s, with 30 connections and one writer thread.

| Figure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `status_board` p50/p99, ms | 138/444 | 65/805 | 132/2389 |
| Acknowledgement p50/p99, ms | 616/2920 | 9453/10284 | 164/1676 |
| Cores | 26.5 | 24.5 | 23.2 |

One writer thread is the baseline's default, while newer commits choose four for `wide`. With four,
the baseline's acknowledgement p50 is 43 to 72 ms, so much of the latency here was probably queueing
in the load generator. Comparing default settings would have credited that to the servers; hence
`--writers 4` on both commits.

## The baseline against `7ef83c4`

The method above, with both profiles in each run and `--checked-answers 2` for the newer commit. All 12 runs passed
their checks. The baseline's first run waited 252 s for the host's CPUs, and the newer commit's third, which included
other benchmarks, 70 s; the others at most 14 s.

| p50/p99 in ms, runs 1, 2 and 3 | Baseline | `7ef83c4` |
|---|---|---|
| `dense`: load, 1,000 rows/s | 679, 898, 1094 | 2406, 2231, 2336 |
| `dense`: acknowledgement | 3.6/39.0, 3.7/17.5, 3.4/14.3 | 3.2/9.8, 3.4/10.1, 3.3/9.7 |
| `dense`: `status_board` | 8.7/57.8, 9.0/31.0, 8.5/24.3 | 6.1/10.6, 6.7/14.4, 6.3/11.2 |
| `dense`: all queries | 9.1/62.0, 9.0/50.6, 8.6/34.2 | 6.1/15.4, 6.6/15.9, 6.3/15.9 |
| `dense`: resident GB | 40.3, 44.1, 40.4 | 23.8, 23.7, 23.6 |
| `wide`: load, 1,000 rows/s | 792, 971, 772 | 1258, 987, 1241 |
| `wide`: acknowledgement | 43/138, 41/1414, 32/192 | 15/32, 13/27, 30/75 |
| `wide`: `status_board` | 44/121, 47/1103, 34/99 | 14/26, 12/21, 27/59 |
| `wide`: all queries | 43/142, 48/1119, 33/110 | 14/32, 13/28, 27/64 |
| `wide`: resident GB | 38.3, 38.1, 38.5 | 38.8, 39.1, 38.7 |

Against `d9ca733`, the p50 of `status_board` and `all_time` in `dense` hardly changed, although a scanned row costs a
fifth less: the gains since then are in the tails, in `wide` and in the load.

Less favorable runs of nearly the same code, on another VM of this type:

- Three runs of `wide` of 20 to 36 s with 100 connections, with little CPU time lost to the host, had a `status_board`
  p50 of 24 to 35 and a p99 of 55 to 156 ms. The slowest included a `kill`, and another ran under a profiler. That VM's disk was [saturated](../design/wal-group-commit.md).
- `dense` beside another cluster had a `status_board` p99 of 48 ms.
- `wide --fault kill` beside other work, at a load average of 107, stalled writes for 18 s and had not caught up
  when it ended 24 s after the fault. No query failed.
