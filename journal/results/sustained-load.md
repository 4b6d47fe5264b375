# Sustained load, with 0.2.0

Some failures appear only after minutes: hot rows that slow scans down, memory that keeps growing, long scans
that block cleanup. Each scenario here runs the [benchmark](../../docs/reference/benchmark.md) long enough to show one of them.

```sh
make build
python3 bench/run_scenario.py hot-row --scale 0.25 --output report.json
scripts/with-toolchain python bench/plot_timeline.py report.json report.png
```

The script prints each criterion with its figure, and exits with status 1 if one is missed. It passes other flags,
such as `--work-dir` or `--masters`, to `nyala bench`. A scenario lasts 5 minutes unless its section says otherwise.

| Setup | Scale | Machines |
|---|---|---|
| Quarter | `--scale 0.25`: 3 servers, 12 tablets, 7.5 million rows, 62,500 writes/s, 100 queries/s | One VM of 8 cores and 32 GiB |
| Full | `--scale 1`, the `dense` profile: 6 servers, 48 tablets, 30 million rows, 250,000 writes/s, 100 queries/s | 6 VMs of 4 cores for the servers and one or two for the rest, without TLS, on a tunnelled network with a round trip of about 3 ms |

The VMs are AMD EPYC on shared hosts, and their speed varies by up to 2x, also within a run. Each figure is from one
run unless several are given. Every run recomputed 46 to 210 answers and compared every row at the end. None had a
wrong answer, a wrong row or a failed query. Bold figures miss their bound.

"Scan time" has two measures, each divided by its value in 30 s of queries before the writes: the servers' CPU time per scanned
row, and the p50 latency of `status_board`, which also includes the wait for the snapshot.

## Summary

| Scenario | Criterion | Measured | |
|---|---|---|---|
| `steady-state` | Scan time within 1.5x of quiet and without drift; sizes level off; no slow 10 s | Scan CPU 0.99x and 1.21x, drift at most 2% | Quarter: met. Full: latency misses |
| `few-active`, `many-active`, `scattered`, `hot-row`, `text-updates`, `churn` | Scan time within 1.5x | Scan CPU at most 1.19x | Quarter: met. Full: latency misses |
| `slow-compaction` | Writers slow down; memory and scans stay bounded | 0.96 of the limit; scan CPU 1.08x | Met |
| `write-overload` | The same | 1.05 of the limit; scan CPU 2.8x | Missed |
| `small-memory-100m`, `small-memory-40m` | Resident memory within the limit; linear growth | Not measured with the present memory budget | |
| `long-scans` | Exact after a kill; history bounded and freed; query p99 within 1.25x | Exact; history 1.24x; p99 1.01x to 2.42x | Met, but p99 in 3 of 5 runs |
| `abandoned-scans` | History freed; `SNAPSHOT_TOO_OLD`, never a partial answer | 10 of 10 | Met |
| `follower-reads` | Safe-time wait p99 of 5 ms | 1.9 ms idle, 6.0 ms busy | Idle: met. Busy: missed |
| `lagging-follower` | No stalled query | Slowest 69 ms | Met |
| `cpu-overload` | No election storm; normal latency 30 s later | No election; 110 and 130 s | Met; missed |

## Over 30 minutes

`steady-state`, with 4 GiB per server.

![Scan time, memory, history and file count over 30 minutes](dense-30-minutes.png)

The plot is of the full setup.

| Figure | Bound | Full | Quarter |
|---|---|---|---|
| Scan CPU per row; over quiet | 1.5x | 3.3 ns; 1.21x | 3.2 ns; 0.99x |
| `status_board` p50; over quiet | 1.5x | 23 ms; **1.86x** | 3.7 ms; 0.89x |
| Scan CPU per row, last five minutes over minutes 5 to 10 | 1.1x | 1.02x | 0.99x |
| Resident memory, files, WAL and history: the most that one grew in the last five minutes | 1.1x | 1.02x | 1.01x |
| Acknowledgement p99: median 10 s; worst over that | 3x | 24 ms; **5.7x**, with 11 of 180 intervals above 3x | 7.9 ms; 1.8x |
| Write amplification of the log and the files | | 0.93, 0.90 | 0.79, 0.91 |

Data files grow with the table, from 30 to 52 million rows, and so does the cache until it reaches the limit. No leader changed.
The slow intervals of the full setup come in irregular bursts, whose cause is not known.

## Update patterns

The criterion is a scan time within 1.5x of quiet. Write amplification is bytes written per replica and per byte of
keys and values in the writers' batches.

| Scenario | Updates | Setup | Scan CPU | `status_board` p50 | Amplification of log, files |
|---|---|---|---|---|---|
| `few-active` | 45,000 active rows | Quarter | 1.03x | 0.94x | 0.77, 0.60 |
| | 180,000 | Full | 1.19x | **2.38x** | 0.93, 0.62 |
| `many-active` | 4.5 million | Quarter | 1.02x | 1.07x | 0.79, 0.80 |
| | 18 million | Full | 1.08x | **1.87x** | 0.93, 0.85 |
| `scattered` | 500,000 over the whole table | Quarter | 1.06x | 1.06x | 0.78, 0.71 |
| | 2 million | Full | 1.06x | **1.53x** | 0.93, 0.73 |
| `hot-row` | One row takes another 50,000 updates/s | Quarter, two runs | 0.95x, 1.05x | 0.84x, 1.08x | 0.69, 0.60 |
| `text-updates` | Four more text columns, two of them unique | Quarter | 1.07x | 1.06x | 0.47, 0.53 |
| `churn` | A tenth delete and reinsert the row | Quarter | 1.07x | 1.05x | 0.63, 0.47 |

On separate machines the latency misses: it rises from 9 to 12 ms to 18 to 22 ms. The scans themselves do not slow down. The
likely cause is that a snapshot must wait for the writes in flight, which take 10 to 13 ms on that network.

## Too many writes

Quarter setup, with 1 GiB per server. The script first runs the traffic once to measure the rate that it then divides or multiplies.

| | `slow-compaction` | `write-overload`, 90 s |
|---|---|---|
| Condition | Flushes and merges limited to 451 kB/s per server, a tenth of their rate | 3.3 million rows/s offered, three times the highest rate |
| Rows accepted per second | 25,000 of 62,500 on average. Once throttled, 10 s averages range from 0 to 35,000 | 1.24 million |
| Peak resident memory, over the limit | 0.96 | **1.05** |
| Scan CPU | 1.08x | **2.8x**, without a trend |
| `status_board` p50 and p99 | 2.6 and 6.8 ms | **2.5 and 9.0 s** |
| Crashes, elections | None | None |

Writes have priority, and in `write-overload` they and the load generator saturate the 8 cores. Queries then run up to 11 s behind
their schedule, and that delay does not grow.

## Data larger than memory

In the `small-memory` scenarios the limit is a tenth of 71 bytes per row. They have not been run with the present
[memory budget](../../docs/internals/tablet-server.md#memory). These shorter runs were, once each, with 3 servers that each hold the whole table, on one
busy VM of 32 cores: `nyala bench --profile smoke --duration 30 --scatter-active --rows N --memory-limit SIZE`.

| Limit | Rows | Data files over the limit | Peak resident memory over the limit |
|---|---|---|---|
| 256 MiB | 10 million | 3.6x | 0.85 |
| 1 GiB | 20 million | 1.1x | 0.95 |

## Long scans

![Scan time, memory, history and leases with ten long scans](long-scans.png)

In `long-scans`, ten cursors start 3 s apart at minute 3, and each reads the whole table in five minutes. At minute 7 every server
in turn is killed for 5 s. In `abandoned-scans`, the cursors' gateway processes are paused from minute 5 to minute 10:40 instead. Quarter setup.

| Criterion | Bound | `long-scans`, two runs | `abandoned-scans` |
|---|---|---|---|
| Result of the ten scans | Exact, or an error | All exact | All `SNAPSHOT_TOO_OLD` |
| Peak history, over that of the window alone (1.1 GiB) | 2.1x: one more version per updated cell and lease | 1.16x, 1.24x | 1.23x |
| History in the last two minutes, over the same | 1.1x | 0.93x, 1.05x | 1.04x |
| Leases in the last two minutes | 0 | 0 | 0 |

Query p99 during the scans and before the kill, over that in the first three minutes, has a bound of 1.25x. The two runs above, on one VM,
had **1.99x** and **2.42x**. Their writes were slow in the same bursts, and such bursts also came while no scan ran. Three runs that
ended after the kill (`--duration=440`), on three other VMs, had 1.01x, 1.11x and 1.11x, and exact results too.

## Followers

`follower-reads` sends every query to followers. `lagging-follower` does so for two minutes, and pauses a server for 15 s. Quarter setup.

| Figure | Bound | Measured |
|---|---|---|
| Wait for safe time on idle tablets, p50 and p99 | p99 5 ms | 0.3 and 1.9 ms |
| The same during the writes | p99 5 ms | 1.2 and **6.0 ms** |
| Slowest query while the resumed server catches up | 250 ms | 69 ms |

During the writes, a follower also waits for those in flight, whose acknowledgement p99 was 9.6 ms in that run. The paused server led
a third of the tablets, so the pause itself stalled queries for 0.9 s, until the elections.

## CPU overload

`cpu-overload` runs three busy processes per core for ten minutes, with 100 connections. Quarter setup, two runs.

| Figure | Measured |
|---|---|
| Elections | 0, 0 |
| Slowest write batch | 3.6, 4.8 s; the write rate held |
| Rows scanned during the overload, of those offered | 41%, 36% |
| Scan CPU per row during the overload | 4.4, 4.8 ns, against 2.4 to 3.8 before |
| Longest that a query was behind its schedule | 406, 411 s |
| Time until query p50 was within twice the normal | **130, 110 s**, against a bound of 30 s |

The servers have CPU for two fifths of the queries, and the open-loop schedule queues the rest. The recovery time is that of running
this backlog, at about four times the normal rate. [overload.md](../../docs/internals/overload.md) describes how queries are admitted.
