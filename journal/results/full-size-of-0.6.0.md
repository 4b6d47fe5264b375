# Where the time goes at full size (0.6.0, 95cee1be)

**Questions.** Why were writes ten times as slow on 0.5.0 as on 0.3.0? Where does the time go? At which query rate does the cluster break? What do heavy queries and lost machines do to it?
Each request waits for all servers, so only production's 60 can answer them.

**Answer.** Every request waits for the slowest of 60 machines, while the median one is half idle. Slow machines, cold caches and heavy queries all reach users that way.

**Setup.** 60 virtual machines of 4 cores with `--memory-limit 12GiB`, in three racks. Four of 8 cores ran the gateways and three masters, and two the clients. TLS, a tunnelled network, 3 billion rows,
3,000 tablets and 250,000 upserts/s. The servers logged every request. In the main run, the median one lost 4% of its CPU time to other tenants, a tenth over 14%, and the worst 64%.
Each figure is from one run. The first run's 14 recomputed answers were right, and no snapshot was stale. **The later runs checked no answer.** Latencies are p50/p99 in ms.

## The main job

150 s at 20 queries/s on 20 connections, right after the load. The table omits the first 30 s.

| | Load | Batch of 1,000 upserts | `status_board` |
|---|---|---|---|
| Time | 900 s | 29/828 | 39/1,005 |
| p99 in each 30 s | | 95; 1,739; 78; 69 | 235; 1,195; 165; 169 |
| Limit, if every server must answer | About 50 s | About 26/80 | About 23/75 |
| Limit, if a tenth need not | | About 13/20 | About 10/17 |
| How the limit was counted | 11 GB per server at the tunnel's 235 MB/s, from an earlier run | The query's, plus 3 ms for a commit | Two round trips: the echo's half for the timestamp, and then its last or its 90% |
| Half, 90% and all servers had finished | 754, 764 and 900 s | A server's part takes 3.0, 7.7 and 17 ms at p50, p90 and p98.3 | Their parts take 2.2, 8.4 and 24 ms. In the slowest 2% of queries: 2.9, 32 and 626 ms |
| Long tail | 136 s | | 16 ms; 594 ms |
| Up to the 90% | The median machine: 19% user, 19% kernel, 44% idle. It wrote 85 MB/s, six times what it kept | 3.2 ms, all of it the commit | 2.9 ms: 1.4 waiting for earlier writes, 1.2 in the scan stage, of which 0.1 is CPU time |
| Why the last were last | The slowest loader was over two minutes behind. That was not traced | Five machines have 51% of the slowest 1% | 48 ms on average: 20 waiting for earlier writes, 24 scanning, 4 queued. Four machines are last in a quarter of the queries. The last one used 14 ms of CPU time, so it often lacked its view |

A TCP echo to all 60 machines ran beside it. Half had answered after 4.4/7.4 ms, 90% after 5.8/10 and **all after 19/71**.
The median server was 66% idle: the event loop took 0.25 cores and scans 0.18. Each built a view every 8 s. The load used 1,200 short processes on the servers' own machines, and left 40 tablets under-replicated.
The stall in the second interval was not traced. Three servers changed their slow condition during it, and one was receiving copies.

## Limits

| Load | Result |
|---|---|
| 250 dashboard queries/s | `status_board` p50 25 to 45 in each undisturbed 10 s, and p99 110 to 1,400 |
| The same, after a pause and some other queries | p50 4,618 and 566 in the first two 10 s |
| 1,000 dashboard queries/s, 100 s | **Not sustained:** 28% rejected, and p50 10 to 14 s for the others. The median server was 48% idle, and each gateway 65%. One server led 87 tablets, and some none. Each gateway received 100 MB/s |
| 1,000 portal queries/s, 70 s, new indexes | **Not sustained:** p50 45 s. Afterwards the median server was 67% idle while the backlog drained, and one led 98 tablets |
| 250 queries/s beside **two** `count(DISTINCT)` queries of the recent rows | **Every dashboard stopped:** p50 16 s on three gateways and 38 s on the fourth, and normal again after 50 to 60 s. Each server sent 60 to 70 MB to one gateway, which received 350 MB/s. Dashboard reads queued for up to 8 s on some servers. Both queries timed out after 30 s |
| 250 queries/s; a machine is destroyed | p99 of 4 to 6 s in three of the next four intervals of 10 s. Write p99 0.9 s, and 2.0 s when the repair began. 11 GB were copied in 45 s, after 30 s of grace |
| 100 queries/s; a rack of 20 is cut off for 50 s | p99 of 5 to 22 s meanwhile, and **7 to 24 s for 30 s after its return**. The longest write took 3.3 s. No request failed |
| SQL writers on 32 connections | 250,000 rows/s at 84/338, with `status_board` at 65/136 |
| Native writers on one machine, unlimited | 1.4 million rows/s |

Ad hoc queries, alone and without writes, in seconds:

| Filtered groups, recent; all rows | Percentile | Substring | Top 10 of many groups | Latest row per truck | Distinct pairs |
|---|---|---|---|---|---|
| 0.3; 1.2 | 0.6 | 0.2 | 2.2 | 12.5 | Over 40 |

## Writes did not regress

Both versions ran in turn on these machines, with 2.4 million rows and checked answers. The writer's machine lost 29% and 45% of its CPU time in two samples.

| Version | Write p50 | `status_board` p50 |
|---|---|---|
| 0.3.0 | 219, 218, 31 | 87, 93, 40 |
| 0.6.0 | 126, 55, 55 | 61, 48, 39 |

So the machines differ by more than the versions. Check the clients' machines before a run, and compare versions only on the same ones.

## What each protocol could reach

A model of stalls has 60 servers, a round trip of 3 ms, stalls of 20 to 100 ms and no CPU time. The figures are for queries, unless a row says otherwise.

| Protocol | No stalls | All stall 1% of the time | Nine stall 10%, the rest 1% |
|---|---|---|---|
| Today: queries and writes wait for every leader | 10/10 | 10/96 | 47/104 |
| A follower takes over after 10 ms; writes gain as much | 10/10 | 10/36 | 24/70 |
| Read at the greatest acknowledged timestamp, from any replica | 6/6 | 6/57 | 6/82 |
| The same, beside frequent one-row writers | 6/6 | 6/90 | 38/94 |
| Acknowledge a write only once every tablet has closed its timestamp | 6/6 | 6/6 | 6/6 |
| Its write batches | 15/15 | 15/141 | 73/176 |

The model does not keep leaderships away from the nine, which should improve all rows but the fifth. It says nothing about safety.

## One machine

32 idle cores, with checked answers. Ranges are three runs of 30 s, and the others single runs of 20 s.

| Load | `status_board` | Write batch |
|---|---|---|
| `dense` | 4/6 to 8 | 3/5 |
| `wide` | 19 to 25/55 to 77 | 22 to 29/66 to 91 |
| `dense`, 4,000 queries/s | 4,025/5,948, and rising | 35/70 |
| `wide`, 1,000 queries/s | 13,065/17,601, and 10% rejected | 189/606 |
| `dense`, 10,000 portal queries/s | All queries: 12,404/13,382 | 26/72 |
| `wide --via sql` | 68/122 | Only 176,000 rows/s, with the default 16 writers |

Beside a build, `dense` had a p50 of 5 to 98 ms instead of 4. Neither the lowest priority nor separate cores prevented that, so a measurement needs the whole machine.
