# The main job at full size, with snapshots below the writes in flight

**Questions.** Does [a deferred issue](../design/deferred-issue.md) bring a query's latency near the echo's on machines with real brownouts, and what does it cost the writes?
Do the gateways now carry 1,000 dashboard and 10,000 portal queries a second, and where do their threads spend their time? What do commits wait for beside heavy queries? What does a lost rack cost?
One machine has neither the cores for 60 servers at these rates, nor independent brownouts, disks and links, and each request waits for all 60.

**Answers.** No latency or capacity target was met. Queries no longer wait for writes, but an alternating run showed no gain from that, because wake-ups and queues dominate on these machines.
Heavy queries and a lost rack now cost a factor of two to three instead of seconds. The gateways no longer collapse. The portal is limited by the slowest server's loads of slices, far below its target.

## Method

60 tablet servers of 4 cores in three racks, 6 gateways and 2 clients, for 25 minutes: 130 core-hours. 3 billion rows in 3,000 tablets with two indexes, 250,000 upserts/s, and no restart after the load.
The build was 39b1d52a with the first versions of [four peers](../design/copyset-placement.md) and of the gateways' socket threads. Each row is one run, in this order. Latencies are p50/p99 in ms.
Only the first run recomputed answers, and its 7 were right. No run had a stale snapshot. 0.6.0 was not run.

The median server lost 12% of its cores' time to other tenants, a tenth of them over 40%, and the gateways 30 to 60%. The first client's share was not within a tenth either, at about 18%.

| Load | s | Echo of all | `status_board` | Write batch | |
|---|---|---|---|---|---|
| 100 queries/s, right after the load | 70 | 29/79 | 110/913 | 91/597 | The issue was deferred in every other 5 s |
| 1,000 queries/s | 40 | 31/84 | 507/5,154 | 149/753 | 843 a second completed. `customer_open` took 1,912/10,631, and held the connections |
| 100 and 1,000 of the portal | 40 | 27/80 | 215/1,655 | 115/421 | 699 a second completed. 83% of `find_by_code` were rejected |
| The same, twice more, with half the connections | 35; 30 | | 244/1,810; 1,571/3,368 | 108/617 | Under a profiler; under a sampler of threads |
| 100 queries/s, with four heavy queries from second 20 | 60 | 27/71 | 94/373 | 110/682 | The p99 of all queries rose from 294 to 757, and that of writes from 348 to 762. **No heavy query finished** |
| 100 queries/s, while a rack is cut off for 22 s | 65 | 20/85 | 94/563 | 78/758 | 147/590 at the loss, 80/220 during it, and 118/484 and 150/558 at the return. The slowest took 1,078 |
| 100 queries/s, the third of a run without pinning | 25 | | **65/249** | 62/205 | |

## Where the time goes

Approximate medians of 30 to 70 consecutive `EXPLAIN ANALYZE` of one view's query, in ms. All but the first row are those of the server that answered last.

| Stage | No writes, two samples | With writes | With the portal too |
|---|---|---|---|
| The fetch | 6; 9 | 15 | 36 |
| Waiting for earlier writes | 0.2; 0 | 0.5 | 0 |
| Waiting for a scan thread, and for the view | 1; 1 | 12 | 135 |
| Reading the changes | 0.1; 0.1 | 1 | 5 |
| The network, and both sides' wake-ups | 15; 25 | 31 | 48 |
| The query | 26; 41 | 76 | 253 |
| Its limit: the echo's half and then its last | | 38 | 37 |

The last servers were mostly the same four or five within a sample. They had lost much of their CPU time, or led 75 to 100 tablets.

**Without any write, a query takes 26 to 41 ms here,** so no protocol reaches 20 on these machines. Each wake-up of an idle virtual CPU waits for the host: a gateway used 1.5 cores, and was charged 2.5 as stolen.

| Alternating every 5 s, at 100 queries/s | `status_board` | Write batch |
|---|---|---|
| The issue is deferred: medians of four periods | 81, 90, 91, 76 | 99, 84, 103, 69 |
| It is not: three periods | 71, 81, 63 | 71, 87, 58 |
| No pinning: p50/p90/p99 | 65/132/249 | 62/115/205 |
| The gateways' shared client on two CPUs | 76/170/319 | 63/128/311 |
| The servers on two CPUs too | 75/141/226 | 67/111/188 |

**Two wrong guesses.** The deferred issue was expected to halve the median, as in the simulator. It removed the wait for writes, and the queries were no faster in these few periods, while the writes were slower.
That run still had the load's merges and cold views, so it needs a longer repetition. Confining threads to fewer CPUs was expected to save wake-ups, and gained nothing.

## The portal

| Finding | Figure |
|---|---|
| The gateways' scan threads | 17 to 24% busy, 1 ms late, and 47 rounds a second |
| The median server | 45% idle, with 4 reads of index chunks a second |
| The servers that were last | All four scan threads were occupied for half of the time, and waited for a mutex for a quarter of that |
| A slice's load | About 2 ms on each server, at 140 loads a second, against 0.45 ms [in the model](../design/portal-loads.md) |
| The rounds | They waited in one queue with up to 59 loads and lookups |

Six gateways and 100,000 customers need 600,000 loads, which is 20 minutes of one core on every server. So the rate of 10,000 needs loads of many slices in one pass.

## The load

By files, half, 90% and all loaders had finished after 485, 488 and 510 s, against 103 s for the links. No load failed, and it caused no election.
For 160 s, a typical server attached 260,000 to 450,000 rows a second with all its cores, and sent 70 MB/s. One machine that lost half of its CPU time built a fifth as fast.
Its rows then filled the memory of all loaders, and the cluster ran at a fifteenth of its rate for two minutes.
