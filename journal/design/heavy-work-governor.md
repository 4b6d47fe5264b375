# One governor for all heavy work

**Problem.** [On 60 machines](../results/full-size-with-brownouts.md), four heavy queries raised write batches from about 80/900 to 1,129/5,577 ms, although [the link control](background-transfers.md) had worked on 12.

## What the commits waited for

The machines' samples of that run had the answer. Each cell is the median and the worst server, and the queries started at second 15.

| Seconds | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 |
|---|---|---|---|---|
| Sent, MB/s | 3.7; 8.2 | 3.7; 8.2 | 63; 114 | 58; 103 |
| Typical Raft round trip, ms | 4; 21 | 7; 25 | 24; 464 | 9; 439 |
| The same in the earlier run | 4; 22 | 5; 73 | 15; 3,020 | 16; 6,080 |
| Mean WAL write, ms | 0.8; 5.1 | 0.9; 8.6 | 2.0; 9.6 | 1.8; 24 |
| Threads waiting for a core | 0.7; 2.4 | 1.5; 2.4 | 1.4; 2.2 | 1.2; 2.4 |
| Cores of `prefault` | 0.05; 0.29 | 0.15; 0.24 | 0.21; 0.43 | 0.03; 0.42 |

1. **The exchange.** The echo from a client stayed at 29/191 ms, so the queues were on the links that carried it. Each connection had its own window, whose target followed the jitter, which the queues raised. After 2 s a response became a normal one, with up to 1.5 MB in flight.
   And the control ended when fewer than eight light reads a second *finished*. All receivers soon wait for the slowest sender, which then had 59 such windows.
2. **The scans before it.** In seconds 15 to 20, with no exchange yet, the slowest write part of each second rose from about 90 to 900 ms, on few servers.

Neither the disk nor write pressure was a cause: no write was throttled.

## Design

[work-scheduling.md](../../docs/internals/work-scheduling.md#the-governor) has the rules.

| Question | Options | Choice |
|---|---|---|
| Links | A rate | It is wrong as soon as a machine loses half of its CPU time, and a queue then grows until the control reacts. A window bounds the queue at once |
| | One window per sender | Many senders still fill one receiver's queue |
| | **A window at each end, and grants from the receiver** | It costs a round trip per response. A part counts for 50 ms at most, which answers the earlier objection that a stalled client would hold a shared window |
| Disk | A third budget | Heavy steps block on their reads, so the time for which they occupy threads already bounds those |
| Starvation | Promotion after 2 s | It ended the control when it was needed. Now each budget has a floor, and a call's timeout does not end while its sender shows that it is alive |
| Baseline | The least delay | Shared machines are seldom near it |
| | **The mean while heavy work is at its floor** | A delay that has another cause drives the budgets to their floors, is learned there, and releases them |

## On 24 machines

**Question.** Does one window per machine keep commits fast beside an all-to-all exchange over real tunnels, and at what cost? Twelve servers had not shown the problem, and one machine has no such links.

24 servers of 4 cores with `--memory-limit 4GiB` had 288 million rows in 1,200 tablets, with one gateway and one client: 108 cores for 17 minutes. They got 100,000 rows/s and 100 dashboard queries/s, and for 30 s two distinct counts, a join and a sort.
Single servers lost up to 62% of their CPU time. Each row is one run, with one checked answer per query type. The first three followed a restart.

| Control | Write p99 alone; beside, ms | Query p99 | Heavy queries completed |
|---|---|---|---|
| A window per connection | 292; 1,064 | 175; 768 | 19 |
| The first governor | 253; 339 | 249; 252 | 8 |
| A fixed window of 1 MiB, and all threads | 186; 896, all in the first 5 s | 150; 852 | 25 |
| The governor with three times the tolerance | 102; 378 | 99; 278 | 11 |
| A fixed window of 1 MiB, and governed threads | 194; 177 | 298; 160 | 14 |
| A governed window, and all threads | 237; 195 | 209; 144 | 5 |
| Beside two loads through the log, at 700,000 rows/s, with governed threads | 262; 240 | 347; 174 | |
| Beside a backup on the client's own machine, with a window of 768 KiB | 125; 348 | 161; 283 | |

**Wrong guess.** That delays alone could set the window. On these machines 5 to 10% of the intervals have an excessive round trip without any heavy work, so the window often sat at 128 KiB, and each stage waits for its slowest server.
But a window can add no more delay than its size over the link's rate. So its floor is now what the link has carried in two unloaded round trips, and one slight excess cuts nothing.

## Loads through the log

A load's entries are pushed, by the client and then by the leader, so the leader paces both by when it proposes them. In the simulator, four servers on links of 100 MB/s got 40 MB beside small writes of 3 to 10 ms. Each row is one seed.

| Change | Small write: median; slowest, ms | The load, s |
|---|---|---|
| None | 49; 176 | 0.74 |
| Bulk requests wait for the send window, and others pass them | 95; 285 | 0.89 |
| Only requests of 128 KiB instead of 4 MiB | 38; 137 | 0.71 |
| **Both** | 13; 112 | 0.61 |

**Wrong guesses.**

- That the window alone would do. The client merged its entries into requests of megabytes, so each response released a burst into the server's link.
- That a write below 32 KiB is small. A writer whose sizes vary around that then slowed itself, and an overload scenario timed out. Writes activate the governor only below 8 KiB.
- That small WAL writes show light work. Leases and the commands of a load by files make those too.

## Spilled outputs

A spilled run is stored in extents of 8 of the 256 partitions, and a fetch returned whole extents. With 60 tasks of about 4.3 partitions, that is 2.6 times the bytes on the links and in the tasks' memory, by arithmetic.
The sender now drops the other partitions. The 24 machines had ranges of 11 partitions or fewer, and this change came after their runs.

## Slow servers in a stage

Each server had a fixed list of a stage's ranges of partitions, so the one with the lowest budget set the stage's time. An idle server now takes a queued range from the longest list.
In the simulator, with one of four servers late by 10 ms per step, a join's 20 tasks take 1.04 instead of 2.42 s. It does nothing for scans, or for a stage with one task per server.

## On 60 machines

[One run](../results/full-size-with-deferred-issue.md) had the first version with the window's floor, and none of the changes from "Loads through the log" on. Beside the four queries, the p99 of writes rose from 348 to 762 ms, and seven of the eight intervals of 5 s stayed below 410.
That of all queries rose from 294 to 757 ms. Only the sort finished in those 40 s, in 34 s instead of 16. The other three had not finished in 25 s before the governor either.

| Seconds of the heavy queries; median and greatest server | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 |
|---|---|---|---|---|
| Sent, MB/s | 9; 14 | 24; 43 | 34; 60 | 45; 87 |
| Threads that heavy steps occupied | 0.74; 1.6 | 0.47; 1.7 | 0.44; 1.4 | 0.35; 1.1 |
| Thread budget | 2.0; 4 | 2.0; 4 | 2.0; 4 | 2.0; 4 |
| Window, MB | 0.6; 6.0 | 1.2; 14 | 1.0; 12 | 1.7; 21 |
| Time with excessive round trips, % (6; 20 without the queries) | 21; 46 | 15; 48 | 18; 54 | 23; 59 |
| The same for WAL writes | 1; 8 | 1; 18 | 1; 19 | 1; 15 |

The median server used a fraction of its thread budget. So the queries wait for the links and for their slowest servers, and further CPU time would not help them. They need fewer bytes.

## Compressed exchanges

A background fetch now compresses each run with zstd at level 1. It waits for a window anyway, while CPUs are idle, and fetches without light traffic stay as they were.
In the simulator, a million integers with 20 significant bits take 1.7 MB on the links, where their values have 5.3.

## On 24 machines again

**Question.** Do the smaller fetches give the heavy queries their rate back on real tunnels, where compression competes with the tunnel for CPU time? The simulator has no such cost.

The same layout and traffic as before, with all changes above, for 7 minutes. **These were other and quieter machines**, so the rows compare only loosely with the first table. Each is one run of 20 to 30 s beside the neighbors, with checked answers.

| Neighbors | Write p99 alone; beside, ms | Query p99 | Heavy queries completed |
|---|---|---|---|
| The four queries, just after the load | 37; 277 | 37; 423 | 27 |
| The same again | 92; 81 | 78; 63 | 43 |
| Two distinct counts, three joins and three sorts | 92; 472 | 46; 138 | 47 |
| Three loads, from the machine of the writers | 74; 516 | 75; 97 | |

- In the second run, heavy steps used 0.2 to 0.75 cores of each of six sampled servers, which sent 8 to 27 MB/s. About 2.8 cores were idle without them.
- The first run's p99 comes from the first two seconds of the queries, in which `prefault` used up to 0.4 cores. Its later intervals had 37 to 110 ms. Two earlier runs after a restart had the same peak.
- Beside eight queries the median write rose from about 20 to 95 ms, and stayed there. That was not traced.
- The loaders shared four cores and one link with the writers, so that row does not show whether the servers delayed the writes. No load finished, and hardly a row was acknowledged in 20 s.
