# Runs on separate machines

**Problem.** Every earlier figure came from one machine, where no process loses unsynced writes, the network
is free and no server holds more data than its cache.

**Setup.** AMD EPYC virtual machines with 4 GiB per core, mutual TLS, fsync on and default settings. The network
was tunnelled, with a round trip of about 3 ms. The tunnel ran on each machine's own cores (about half a core per
tablet server) and delivered at most about 235 MB/s to one machine. Processor speeds can differ by a factor of 2,
and some machines lost up to a third of their CPU time to other tenants. Each figure is from one run unless stated.

[docs/scaling.md](scaling.md) has the current figures. [The second series](#the-second-series) says what they exposed;
the sections before it describe version 0.1.0.

## The `full` profile

60 tablet servers of 4 cores, 3 masters on one machine of 8 cores, 3,000 tablets, 3 billion rows. The traffic was
250,000 upserts/s over 18 million active rows, and 20 queries/s on 100 connections.

| Run | Commit | Load | Clients | Result |
|---|---|---|---|---|
| 1 | f617e62 | 526 s | Writer and one gateway on the masters' machine | Congestion collapse after 30 s; stopped at 110 s, unchecked |
| 2 | 016ee02 | 542 s | Writer alone, 7 gateways of 8 cores | Held the rate for 180 s. The checker ran out of memory, and the latencies were lost with it |
| 3 | aaf2a8b | 629 s | The same | Held the rate for 150 s; figures below |

Runs 2 and 3 had the fixes up to the named commit on a slightly older base, and run 3's masters were those of run 2. Their loads include a `kill -9` of every tablet
server, with outages of 29 s and a few seconds. All tablets had leaders about 5 s after the restart, and no
load request failed. Load 3 also shared the servers with the overload experiment below.

Load 1 averaged 5.7 million rows/s from 40 processes on 8 machines. They took parts of 1.5 million rows in
ascending order, so no merge was needed. Two slow machines held it at 4.2 million; they were decommissioned under
load in 37 and 61 s, and it then ran at 6.8 million. A row took 71 bytes per replica.

Run 3, in milliseconds, including the loss of a server at 102 s:

| Operation | Count | p50 | p99 | Maximum |
|---|---|---|---|---|
| Write batch | 37,500 | 67 | 339 | 1,548 |
| `status_board` (500 million rows) | 898 | 149 | 508 | 1,609 |
| `all_time` (3 billion rows) | 289 | 268 | 5,332 | 8,393 |
| `late_by_hour` | 438 | 203 | 1,352 | 5,321 |
| `top_customers` | 155 | 417 | 2,432 | 3,545 |
| `customer_open` | 463 | 131 | 438 | 1,455 |
| `depot_join` | 141 | 234 | 1,206 | 5,163 |
| `track` | 616 | 30 | 134 | 236 |

**`status_board` misses its target, a p99 of 150 ms, by 3.4 times.** Servers used 0.7 to 1.5 cores and 2.2 to 5.3 ns
per scanned row, and most answered a scan in 12 to 45 ms on average. But a query or a batch waits for the slowest
of 60 machines: one averaged 95 ms and another 919 ms over the last 30 s. I did not separate slow machines from the
tunnel, and did not explain the tails of 5 to 8 s, for which the limit on reissued calls below is one suspect.

The checks passed: 16 recomputed answers, no stale snapshot, no wrong outcome among 37.5 million writes and no failed query.
The sample is small: one answer of each type at the start of the traffic, one after it, and two long scans. The rows were not
compared with the record; `nyala check` found in 107 s that the replicas of all 3,001,839,735 rows agree.

**Losing a machine.** It was destroyed without closing its connections.

| Range over 10 s intervals | Before | The interval of the loss | After, with repair |
|---|---|---|---|
| Write p99 | 117 to 398 | 1,431 | 131 to 170 |
| `status_board` p50 | 100 to 184 | 362 | 114 to 141 |

The longest write stall was 1.55 s, against a target of 1.5 s. Its 150 replicas (10.7 GB) were rebuilt 67 s after the
loss in run 2 and 59 s in run 3, of which 30 s is the grace period. That is about 290 and 370 MB/s, but most of the
copying came after the traffic had ended: under traffic it was about 120 MB/s in run 2 and 45 MB/s in run 3.

## Scaling

| Servers of 4 cores | Bulk load, rows/s | Highest upsert rate, rows/s |
|---|---|---|
| 6 | 505,000 (4 processes) | 1,103,000 |
| 15 | | 1,262,000 |
| 60 | 5,700,000 (40 processes) | Not measured |

Each upsert run had 50 tablets and 400,000 rows per server, lasted 20 s and ended with a comparison of every row. One
writer machine kept 320,000 rows in flight, so these are lower bounds and do not show how the servers scale. A run on 59
servers met my own 75 s limit during its comparison and printed nothing; one server's counter suggests about 800,000 rows/s.

With 6 servers, 30 million rows and a tenth of the writes, `status_board` took 34 ms (p99 80; 19 without writes) and a write
13 ms (p99 45). All 58 checked answers were right.

## What the large cluster exposed

**Reissued calls kept a link saturated.** With 60 servers, one `top_customers` moves 73 MB to the gateway and one
`depot_join` 20 MB, because every server returns nearly every group. When a burst filled the link, many servers looked
slow. Each reissued call became a call to about 10 peers, each with another full partial result. Writes on that link fell to
a quarter of their rate, queries took a minute, and nothing recovered. A scan with large responses now reissues two
calls at most, and others only after 5 s of silence. For 60 such queries from 20 connections, alternating:

| Client | Seconds | MB received |
|---|---|---|
| Before | 42.6, 41.0, 40.7 | 11,632, 11,581, 11,015 |
| After | 18.2, 20.2, 24.8 | 4,879, 5,313, 6,023 |

Run 1's single-gateway layout was not repeated. The partial results are still this large; merging among the servers, or
a top-N protocol in several rounds, would be the next step.

**The block cache shrank to its minimum.** With a limit of 12.6 GB, the resident size settled 1% above the controller's
target and did not fall when pages were evicted. The controller integrated that excess until the budget was 3.2 GB.

| Change | Accounted memory | Resident | Page loads per second on the worst server |
|---|---|---|---|
| None | 3.2 GB on most servers | 11.5 GB | 1,561 |
| Forced purge of the allocator | 3.1 to 4.6 GB on most | 11.4 GB | 5,456 |
| ... in units of 64 KiB instead of 2 MiB (one server) | 3.2 GB | 8.8 GB, with 92% of the huge pages split | |
| Forced purge, and a reduction of at most 5 times the excess | 8.3 to 9.1 GB | 11.5 GB | 983; most under 30 |

The forced purge was a wrong guess, taken from an emptied server on which it returned 7.9 of 8.9 GB. On a busy server the
cause is fragmentation: 77% of the allocator's pages stayed in use with a third of the bytes. The purge stays for the
emptied case.

**Former Raft peers flapped.** Two servers that no longer shared a tablet marked each other down and up every second, 20,000
times on a decommissioned server. It was harmless to the data, and is fixed.

**The benchmark's checker ran out of 32 GiB** in run 2, after 10 minutes without reporting a wrong answer. The likely cause,
now fixed, is that it kept all of a large customer's open shipments before taking 50. `--checked-answers` was added too,
since one answer of each type takes minutes on 8 cores.

## The second series

The first series could not say where a query's time went. So servers now log each read's snapshot and times at debug level, and
`nyala bench --latency-file` records each query's snapshot. I also sampled every machine's CPU, stolen time and metrics every
second or two. `--write-parts` lets many machines share the writes, because one client had been the limit of the scaling runs.
A rehearsal with 6 servers and 300 million rows had `full`'s load per server at a tenth of its cost.

**The tails of 5 to 10 s were scans of cold followers.** In the slowest `all_time` queries, one or two servers spent 1 to 2.7 s of
CPU, against 75 ms normally. They had been asked for 75 to 150 tablets instead of their own 50, or were busy with such a request, and
had to load the pages from disk. The leader had not been asked at all, which was so for some leader in 85% of `status_board`
queries.

The pattern of skipped servers repeated every 100 queries, so it belonged to the connection. After a hedge a client avoids the slow
server for 2 s. Those were counted in the scheduler's time, which stands still while a blocking client is idle. A gateway's backend that runs
a query every 5 s so avoided the server for about 100 s. The avoidance now ends in elapsed time. On the same 59 servers,
120 s each, in this order:

| Client | `status_board` p50, p99, maximum | `all_time` p50, p99, maximum | Most cores stolen from a machine |
|---|---|---|---|
| Fixed | 106, 269, 349 | 213, 369, 437 | 1.8 |
| Before | 88, 278, 1,452 | 163, 2,284, 6,302 | 1.7 |
| Fixed | 97, 212, 240 | 170, 303, 4,902 | 2.1 |

The fix probably costs 10 to 20 ms at p50, since the bug also kept scans away from machines that stayed slow. Both could be had if a
gateway shared that knowledge among its backends, and if followers kept the scanned columns cached. Neither was built.

Wrong guesses on the way: the limit on reissued calls, which the first series suspected; cancelled calls being taken for failures; and
leaders that had moved (there was no election).

**Proposed snapshots were refused often.** With a round trip of 3 ms and a gateway's wall clock tens of milliseconds behind, a proposal has
no margin. In the rehearsal, servers refused about 3,000 calls for 1,900 queries, and in about 750 rounds the other servers scanned in
vain. A client now stops proposing for 256 scans if refusals are frequent. By the time I measured that, superseded scans were also being
cancelled, which saves most of the same work. What remained, in three alternating runs on 6 servers: 101 to 137 calls/s became 89 to 98, and the
scanned rows did not change. Any change of latency was lost in the noise, in which `status_board` p50 ranged from 30 to 73 ms for either client.

**One slow machine sets the rate of writes.** The load of `full` ran at 4.6 to 5.4 million rows/s for seven minutes. It fell to 2.3 to 2.6
million for the four minutes in which one machine lost 1.7 of its 4 cores. The machines that lost time changed every few minutes, so I replaced none.
Leaders do not move away from a slow server, and whether that would help is untested.

**The event loop limits upserts.** At the highest rate on 60 servers it was busy 80% to 90% of the time on the server that I profiled, whose machine was
40% idle. No function had more than a sixth of the loop's samples. With batches of 1,000 rows, the largest were the lookup and update of rows that are applied on the
loop, and the retry records.

**Smaller findings.**

| Finding | Outcome |
|---|---|
| Creating 10,000 tablets on 6 slow servers failed in two of three runs. After 30 s the gateway's catalog worker terminated the session that held the DDL lock while it waited for the tablets | Fixed; three later runs passed |
| The thread that prefaults the heap took 14% of an idle server's CPU | It polls a small process once a second. An idle `wide` cluster went from 0.56 to 0.69 cores in four runs to 0.44 in one |
| Repair stalled writes for 0.9 s, and one source set its time | See [copy-throttling.md](../design/copy-throttling.md) |
| In an earlier rolling restart, on 0.1.0, the slowest writes of three rounds took 94, 152 and 94 ms. Two of them came within 50 ms of a SIGTERM; a quiet handover took about 50 ms | Not improved |

## The third series

Commit 92c8083 against 0.2.0, on data that 0.2.0 loaded. The run on 15 servers used a build from before the scan cache, and so shows the gain of the quorum round, the promises and early hedging
together; they were not measured apart. The runs at 300 queries/s and with faults used a build with the first scan cache (e1380dd), before 86cc2b0. Every row is one run. The floor is a TCP connect to all servers at once. Times are p50 / p99 in ms.

| Servers | Run | `status_board` | `all_time` | `depot_join` | `track` | Write batch | Floor | Answers |
|---|---|---|---|---|---|---|---|---|
| 15 | 0.2.0, 40 s | 33 / 102 | 58 / 211 | 51 / 71 | 12 / 18 | 12 / 46 | 4.6 / 11 | Check interrupted |
| 15 | New, 40 s | 23 / 47 | 52 / 107 | 39 / 55 | 11 / 19 | 11 / 29 | 3.8 / 22 | 21 correct |
| 60 | 0.2.0, 60 s | 57 / 191 | 98 / 202 | 80 / 157 | 19 / 39 | 28 / 120 | See below | 14 correct |
| 60 | New, no cache, 60 s | 33 / 56 | 68 / 141 | 50 / 79 | 11 / 23 | 13 / 43 | 6.1 / 16 | 14 correct |
| 60 | New, 60 s, table not reset | 27 / 48 | 28 / 311 | 556 / 1,278 | 12 / 27 | 13 / 28 | | Unchecked |
| 60 | New, 150 queries/s, 45 s | 41 / 209 | 41 / 445 | 94 / 419 | 12 / 32 | 19 / 83 | 7.0 / 18 | 14 correct |
| 60 | New, 300 queries/s, 35 s | 10,873 / 16,901 | 10,931 / 17,127 | 11,004 / 16,857 | 10,454 / 16,779 | 24 / 102 | | 14 correct |
| 60 | New, 300 queries/s, 20 s, table not reset | 2,853 / 7,293 | 3,179 / 7,133 | 3,162 / 7,346 | 2,269 / 6,985 | 39 / 103 | | See below |

- The last run's check printed five wrong answers before it was interrupted. The check assumes a freshly loaded table, and this run began 20 s after the previous
  one ended. The reported answers hold event times up to 40 s later than expected, which fits that run's writes.
- The floor of 0.2.0 on 60 servers, 28 / 98, was taken on the machine that sent all writes, and says little about the queries' path. The later ones were taken on a gateway's machine.
- At 300 queries/s the cluster completed 136 to 219 a second while the writes ran, and up to 361 after them. Two sampled servers used 1.8 of their 4 cores, so the limit is not their average CPU.
  It was not identified: query admission and the slowest server are suspects, and so are cached distinct counts, [since removed](../design/scan-cache.md#distinct-counts).

One run of 150 s had default settings, a freshly loaded table and three faults, each on another server. Only these summaries remain of it: its files were lost before the check of its answers was read.
The windows are short, so each query p99 is among the three slowest samples.

| Seconds | Condition | `status_board` | Slowest query | Write batch |
|---|---|---|---|---|
| 0 to 50 | None; the servers had just restarted | 32 / 172 | 490 | 12 / 123 |
| 50 to 55 | 50 ms added to a server's packets | 66 / 152 | 332 | 95 / 154 |
| 55 to 75 | The same | 30 / 53 | 134 | 11 / 30 |
| 85 to 90 | 3% of a server's packets lost | 32 / 63 | 144 | 13 / 178 |
| 90 to 110 | The same | 32 / 68 | 224 | 13 / 54 |
| 121 to 132 | `kill -9` at 122 | 32 / 72 | 290 | 11 / 42 |
| 132 to 150 | That server is still down | 29 / 50 | 148 | 11 / 946 |

No `status_board` query took more than 98 ms between seconds 7 and 50. The last row holds a write stall of 1.05 s at second 146, whose cause is unknown; queries were not affected.

## Faults

3 masters of 1 core, 5 tablet servers of 2 cores and 2 client machines, each with a gateway. A power loss dropped the
unsynced writes. The history checker in `tests/history` and `nyala bench` ran at once, and `nyala check` afterwards.

| | Round 1 (f617e62, 330 s) | Round 2 (2a9446c, 290 s) |
|---|---|---|
| Power loss | One server; a server and a master; all 8 machines 4 times, once during recovery | One server 3 times; all tablet servers twice; all 8 machines 4 times |
| Network | 2 partitions and 2 one-way partitions | 1 partition, 5 one-way; 20% loss with 50 to 100 ms of delay |
| Other | Pauses of a server and of all masters; server clocks from -8 to +3 hours, also across power loss, and client clocks -2 and +7; a replaced machine | Pauses; disks limited to 50 operations/s |
| History | Passed: 39,506 writes, 34,785 reads | Passed: 19,831 writes, 14,947 reads |
| Benchmark | Passed: 169 answers, 2,080,936 rows, no failed query | Not checked |
| Replicas agree | Yes | Yes |

In round 1 a silent fault of a minority stalled writes for 1.3 to 1.6 s, and a minority's power loss for at most 1.0 s. In round 2 my
restart script missed some processes, three of them after the last power loss, which left no majority for two minutes. The benchmark's writer then
stopped with `OUTCOME_UNKNOWN`, since its retry was older than the retry records.

## Simulator seeds

| Commit | Seeds | Failed |
|---|---|---|
| aaf2a8b | 100,000 from 1,000,000 | 7: wrong history (1044315, 1048258), a refused leased snapshot (1003076, 1098288), no convergence (1054038, 1062589, 1067926) |
| b64bdc4 | 100,500 from 2,000,000 | 1: a read refused as too far in the future (2017804) |
| abf0de7 | 60,000 from 3,000,000 | 0 |

The two wrong histories were one bug. A lost server counted toward the majority that fences a truncated tablet, but reports no
clock. With a lagging master clock the truncation got a timestamp below writes that it removed. b64bdc4 fixes it.
