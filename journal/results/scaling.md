# Scaling, repair and TLS, with 0.2.0 and 0.3.0

Figures from clusters of separate machines, and the cost of many tablets. [one-machine.md](one-machine.md) has the
single-machine profiles, and [benchmark.md](../../docs/reference/benchmark.md) the workload and its flags.

**Hardware.** AMD EPYC virtual machines with 4 GiB per core, on shared hosts. Each tablet server has its own machine
of 4 cores, with mutual TLS, fsync and default settings. The network is tunnelled: a round trip takes about 3 ms, and the
tunnel uses up to one core of a loaded machine. Wall clocks differ by tens of milliseconds. In a CPU test the
machines differed by a factor of 1.6, and under load one or two of 60 usually lost 25% to 50% of their CPU time to other
tenants. No slow machine was replaced. Latencies are in milliseconds.

The commands omit `--masters`, `--credentials` and `--dsn`. A DSN that lists several hosts with
`load_balance_hosts=random` spreads the connections over the gateways.

## `full`: 3 billion rows on 60 servers

```sh
nyala bench --profile full --phase create
nyala bench --profile full --phase load --load-parts 2016 --load-part I   # ascending I, 48 at a time on 14 machines
nyala bench --profile full --phase run --duration 60 --checked-answers 1 --no-table-check --long-scans 0 --latency-file F
```

The traffic is 250,000 upserts/s and 20 queries/s through 8 gateways. Each column is one run of 60 s on the same machines.
0.3.0 is commit 92c8083, running on data that 0.2.0 loaded.

| p50 / p99 | Target p99 | 0.3.0 | 0.3.0 with `--scan-cache-size 0` | 0.2.0 |
|---|---|---|---|---|
| `status_board` (500 million rows) | 60 | 27 / 48 | 33 / 56 | 57 / 191 |
| `all_time` (3 billion rows) | 180: **missed** | 28 / 311 | 68 / 141 | 98 / 202 |
| `late_by_hour` | 180 | 39 / 66 | 51 / 103 | 90 / 245 |
| `top_customers` | 180 | 45 / 86 | 63 / 138 | 101 / 205 |
| `customer_open` | 180 | 29 / 57 | 29 / 65 | 54 / 220 |
| `depot_join` | 180 | Bypasses the cache | 50 / 79 | 80 / 157 |
| `track` | 30 | 12 / 27 | 11 / 23 | 19 / 39 |
| Write batch | Half of 0.2.0's | 13 / 28 | 13 / 43 | 28 / 120 |

- The last two runs each recomputed 14 answers and found no error. The first used a table that earlier runs had changed, so it is
  unchecked, and many of its upserts lost to the version guard. At that commit `depot_join` still used the cache, which made it
  slower ([the journal](../design/scan-cache.md#distinct-counts)).
- The versions were not run alternately, and shared machines vary, so the gain is approximate. A TCP connect from a gateway's machine to all 60 servers took 6 / 16 during the run without
  the cache. The run of 0.2.0 has no comparable floor. On 15 servers with a quarter of the rows and writes, and without the cache, `status_board` took 23 / 47 against 33 / 102.
- The one run with the cache on a freshly loaded table used a slightly earlier build, and is unchecked. `status_board` took 32 / 172 in its first 50 s, and was slowest in the first 7 s of
  writes after a restart. In the 10 s after a `kill -9` in that run, no query took more than 290 ms ([the journal](separate-machines.md#the-third-series)).
- At 150 queries/s `status_board` took 41 / 209, and at 300, with that earlier build, the cluster completed about 190 a second. The target is a p99 of 150 at 600 queries/s: **missed**.

The rest of this page was measured with 0.2.0 (commit 8f98286), against that release's targets. Its load took 753 s (4.0 million
rows/s), and a row takes 70 bytes per replica. Its checked run lasted 420 s.

### Where the time goes

A query waits for its slowest server. With `--log-level debug` each server logs the snapshot and the times of every
read, which join with the latency file. These are means for `status_board` in a run of 120 s:

| Stage | Queries near p50 | Slowest 2% |
|---|---|---|
| The slowest server waits for the snapshot to be safe | 15 | 36 |
| The slowest server scans | 30 | 76 |
| The rest: the round that chooses the snapshot, the network, the gateway | 52 | 101 |
| Total | 97 | 213 |
| For comparison, wait and scan on the median server | 10 | 9 |

For nearly all of these queries, the slowest server was one of the two whose machines lost 1.1 and 2.1 of their 4 cores
to other tenants during that run. The round that chooses the snapshot also waits for every leader.

### Losing a machine

One machine was destroyed 301 s into the checked run, without closing its connections.

| Figure | Target | Measured |
|---|---|---|
| Longest write stall | 1,500 | 1,039 |
| Query p99 in the next 10 s, over that before | 2x | 3.1x: **missed** (1,239 and 399) |
| Its 150 replicas (10.7 GB) are rebuilt after | | 73 s, of which 30 s is the grace period |
| Write p99 during the copies, over that before | 2x | 2.0x (347 and 172) |

## From 6 to 60 servers

Each server has 50 tablets, 2 million rows and 300,000 active rows. The load comes from 3, 6 and 24 machines, none of which
used more than half its CPU. Each cell has two or three runs of 10 to 30 s, and the share of linear scaling from 6 servers. The
target is 80%.

| Rows per second | 6 servers | 15 servers | 60 servers |
|---|---|---|---|
| Bulk load, millions | 0.72 to 0.87 | 1.80 to 1.88 (95%) | 4.5 to 5.9 (67%) |
| Upserts in batches of 167 rows per server, millions | 1.15 to 1.43 | 2.49 to 2.57 (78%) | 8.1 to 8.4 (63%) |
| Upserts in batches of 1,000 rows, millions | 1.09 to 1.29 | 1.67 to 1.91 (59%) | 3.9 to 4.2 (33%) |
| Scans, billions | 7.3 to 9.9 | 16.7 to 16.8 (80%) | 37 to 44 (49%) |

```sh
nyala bench --profile full --rows R --tablets T --active-rows A --phase run --duration 15 --write-rate 0 --batch-rows B \
    --writers 3 --write-parts N --write-part I --query-rate 0 --long-scans 0 --no-table-check
```

The upserts' outcomes were checked. The scans are `all_time` from 24 `pgbench` connections, unchecked. The first load after a start
is slower: 0.35 to 0.67, 1.34 to 1.37 and 3.8 to 4.3 million rows/s.

**The target is missed at 60 servers.** Every request involves every server, so the slowest sets the rate: the
average machine was about half busy. Small batches cost more, because 1,000 rows over 3,000 tablets make one log entry per row, and a
server's event loop is then its limit. Grow the batches with the cluster.

## Repair

15 servers have links capped at 400 Mbit/s each way, and take 125,000 upserts/s and 10 queries/s. One is killed with 150
replicas and 10.1 GB, most of it random bytes. Three runs:

| Figure | Target | Measured |
|---|---|---|
| Time from the first copy to the last | | 51 to 60 s, from 10 sources |
| Share of its spare bandwidth that the busiest source used over that time | 60% | 47% to 55%: **missed** |
| Share on whichever link was busiest, averaged over 2 s intervals | | 75% to 84% |
| Write p99 during the copies, over that before them | 2x | 1.4x, 1.7x and 2.3x |

At the same share, 1 TB on links of 10 Gbit/s would take about 4 minutes after the grace period. That is an extrapolation: it needs
about 460 MB/s from each source's disk, and 330 MB/s to each of 14 receivers'.

A fixed limit of 40 MiB/s (`--min-copy-rate`, `--max-copy-rate`) took 32 s at 1.3x in one run. No limit took 30 s, with a write
p99 above a second. `--copyset-width 4` took 1.7 times as long as the default.

## TLS

6 servers with 300 tablets and 12 million rows; three runs each, alternating.

| Figure | Mutual TLS | `--insecure` |
|---|---|---|
| Cores of all servers at 100,000 upserts/s and 20 queries/s | 2.66 to 2.77 | 2.50 to 2.64 |
| Write p50 and p99 at that load | 13 to 17, 24 to 37 | 14 to 18, 26 to 41 |
| `status_board` p50 at that load | 27 to 33 | 29 to 33 |
| Highest upsert rate, million rows/s | 1.13 to 1.27 | 1.10 to 1.53 |
| Bulk load, million rows/s | 0.76 to 0.82 | 0.83 to 0.92 |

TLS costs about 5% of the CPU, no measurable latency, and 19% of the median highest upsert rate.

## Rolling restart

6 tablet servers and 3 masters got SIGTERM and were started again, 8 s apart, under 25,000 upserts/s and 20 queries/s. The
gateway was not restarted, since that closes its connections. In three rounds no request failed, and every row was right.

The slowest write of each round took 149, 162 and 209 ms, which **misses** the target of 100 ms. Many writes were as slow
between the restarts, when the machines lost CPU time, so this is an upper bound on what a restart costs.

## Many tablets

One machine of 8 cores runs 6 servers, the gateway and the benchmark. Each cell is the range over three such machines.

```sh
nyala bench --profile wide --tservers 6 --tablets T --rows 3000000 --active-rows 200000 --write-rate 25000 \
    --batch-rows 100 --query-rate 20 --connections 5 --duration 15 --quiet-duration 15 --long-scans 0
```

| Tablets | Replicas per server | Server cores | Resident GiB | Scan ns per row | `status_board` p50 | Write p50 |
|---|---|---|---|---|---|---|
| 300 | 150 | 1.4 to 1.7 | 3.6 | 5.7 to 5.9 | 2.8 to 5.9 | 2.0 to 3.7 |
| 1,000 | 500 | 1.7 to 2.3 | 4.1 to 4.3 | 4.1 to 5.6 | 5.1 to 18 | 2.2 to 15 |
| 3,000 | 1,500 | 2.1 to 2.8 | 5.4 | 8.3 to 10 | 8.5 to 27 | 2.4 to 15 |
| 10,000 | 5,000 | 3.5 to 5.4 | 6.1 to 6.3 | 21 to 29 | 26 to 181 | 7.8 to 85 |

33 times as many tablets cost about 3 times the CPU and 1.7 times the memory. At 10,000 a tablet has 300 rows, so a scan pays mostly for
opening tablets. The maintenance scheduler also examines every replica after each flush, which is quadratic, and took 0.85 cores in
one profile.

| Idle and empty: 60 servers and 3,000 tablets on one of those machines | Target | Measured |
|---|---|---|
| Cores of all tablet servers | 0.5 | 0.34, 0.39 and 0.62 |
| Their resident memory | 2 GiB | 1.48 GiB, or 0.46 GiB counting shared pages once |

In the simulator, the masters create 30,000 tablets on 600 servers in under 5 s of virtual time, and then repair a dead server across a
master failover. [master.md](../../docs/internals/master.md#tests) has the command.
