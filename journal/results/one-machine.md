# The main job on one machine, with 0.2.0

These figures and targets are those of 0.2.0 (commit 8f98286), unless marked. [The journal](cost-of-the-fixes.md) has short runs of 0.3.0 and 0.4.0:
with native writers, 0.4.0 has 1.0 to 1.35 times the median latencies of 0.3.0 on `dense`, and 1.2 to 2.2 times on `wide` with `kill`.
Every figure is from `nyala bench` ([benchmark.md](../../docs/reference/benchmark.md)) with three replicas, fsync on and
default settings. The machine is an otherwise idle VM with 32 AMD EPYC vCPUs and one disk. Its host is
shared, and tail latencies grow severalfold while other tenants take CPU time. Times are in milliseconds.

- **300 s:** one run of `nyala bench --profile NAME --checked-answers 5`. The targets apply to this run. It
  recomputed 60 answers and compared all 33.7 million rows, and none was wrong.
- **15 s:** the range of three runs with `--duration 15 --quiet-duration 3 --connections 20 --no-table-check`,
  and `--writers 4` for `wide`. They end before the steady state of flushes and compactions.
- **Baseline:** the same 15 s runs of the first working version, alternating with them
  ([the journal](baseline.md)).

## `dense`: 6 servers, 30 million rows, 250,000 upserts/s, 100 queries/s

| Figure | Target | 300 s | | 15 s | Baseline |
|---|---|---|---|---|---|
| `status_board` p99 | 12 | 11.5 | Met | 10.6 to 14.4 | 24 to 58 |
| `status_board` p50 | | 6.9 | | 6.1 to 6.7 | 8.5 to 9.0 |
| `all_time` p50 | 12 | 10.6 | Met | 9.7 to 10.0 | 26 to 27 |
| Highest p99 of the other query types | 60 | 18.3 | Met | 17 to 20 | 39 to 98 |
| `track` p99 | 6 | 3.5 | Met | 2.7 to 3.1 | 7.6 to 23 |
| Acknowledgement p99 | 10 | 10.5 | Missed by 5% | 9.7 to 10.1 | 14 to 39 |
| Scan CPU per row, ns | 2.5 | 3.4 | Missed by 35% | 3.0 to 3.3 | 13 |
| Scan CPU per row, over that without writes | 1.5x | 1.06x | Met | | |
| `status_board` p50, over that without writes | 1.5x | 1.23x | Met | | |
| Bulk load, million rows/s | 2 | 2.3 | Met | 2.2 to 2.4 | 0.7 to 1.1 |
| Tablet server cores | | 4.6 | | 4.0 to 4.2 | 11 to 12 |

The highest upsert rate is 3.75 million/s, against a target of 3 million (one 15 s run with `--write-rate 0
--query-rate 0 --long-scans 0`).

A write waits for WAL syncs on a disk that six servers share with their flushes. Scan time is mostly memory
latency ([scan-execution.md](../../docs/internals/scan-execution.md), which also compares with DuckDB).

## `wide`: 60 servers and 3,000 tablets on the same machine

| Figure | Target | 300 s | | 15 s | Baseline |
|---|---|---|---|---|---|
| `status_board` p99 | 50 | 52 | Missed by 4% | 21 to 59 | 99 to 1,103 |
| `status_board` p50 | | 12.3 | | 12 to 27 | 34 to 47 |
| `status_board` p50 without writes | | 6.4 | | 6.1 to 6.8 | 7.5 to 8.2 |
| Highest p99 of the other query types | 250 | 85 | Met | 39 to 91 | 128 to 1,191 |
| `track` p99 | 25 | 8.9 | Met | 5.9 to 16 | 42 to 995 |
| Acknowledgement p99 | 40 | 54 | Missed by 34% | 27 to 75 | 138 to 1,414 |
| Tablet server cores | | 19.3 | | 17.5 to 18.2 | 24 to 25 |

The highest upsert rate, measured as above, is 893,000/s, against a target of 750,000.

One interval of 10 s had a stall of unknown cause, with a p99 above 250. In the other 29, `status_board` had a p99 of
19 to 49, and acknowledgements of 23 to 51. The shared disk limits this profile: on another such VM, 60 WALs kept it 98% busy
with 38,000 requests a second, and a sync took 5 ms instead of 0.5 ([the journal](../design/wal-group-commit.md)).

### Faults

Runs of `nyala bench --profile wide --duration 36 --fault KIND`, on several such VMs. No query failed, and no checked answer was wrong.

| Fault | Longest write stall | Target | Tablets without a replica there | Query p99 in the next 10 s, over that before (target: 2x) |
|---|---|---|---|---|
| `kill`, two runs of 0.4.0 (27f3cd1) | 756, 752 | 300: missed | 215, 213 | 2.8x, 3.9x |
| `pause` | 1,211 | 1,500: met | 130 | 20x |
| `wipe` | 237 | 300: met | 84 | 2.7x |

The `pause` and `wipe` runs lack the pacing of flushes, which removed stalls unrelated to the fault
([the journal](../design/failover-stalls.md)). The stall is the slowest write from the fault to the end of the run, whatever its cause. The `kill` runs lost
at most 16 and 81 CPU-seconds to other tenants. After a silent failure, a query of the latest state waits for the
elections, so `pause` cannot meet the query target. A killed server was ready 0.8 and 1.1 s after its restart (target: 5 s).
