# Runs on separate machines

**Problem.** Every earlier figure came from one machine, where no process loses unsynced writes, the network
is free and no server holds more data than its cache.

**Setup.** AMD EPYC virtual machines with 4 GiB per core, mutual TLS, fsync on and default settings. The network
was tunnelled, with a round trip of about 3 ms. The tunnel ran on each machine's own cores (about half a core per
tablet server) and delivered at most about 235 MB/s to one machine. Processor speeds can differ by a factor of 2,
and some machines lost up to a third of their CPU time to other tenants. Each figure is from one run unless stated.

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
