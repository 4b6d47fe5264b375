# The main job at full size, with a share of the threads for rounds

**Questions.** Does a load still wait for [its slowest builder](full-size-with-deferred-issue.md#the-load), now that builds move to other members? Do the dashboards keep their latency beside the portal, now that their rounds have a share of the scan threads?
Do heavy queries finish? What do SQL writers cost with a commit in one round? Each of these depends on the slowest of 60 independent machines, which one machine does not have.

**Answers.** No target was met. The load takes 318 s. A warm dashboard takes 48/145 ms, against a limit of about 30/74, and 1,000 a second are sustained. Heavy queries finish, and raise the p99 2.6-fold.
**The portal still delays the dashboards, and with few connections more than before,** because less of its excess is rejected. SQL writers reach half of the rate.

## Method

As in [the previous run](full-size-with-deferred-issue.md#method), for 17 minutes: 100 core-hours. The build was edcd3b04 with a switch for the deferred issue. These machines were quieter: under the portal's load, the median server lost 2% of its cores' time,
a tenth of them over 15%, and the first client 11%. Each row is one run, in this order, and latencies are p50/p99 in ms. Only the fourth recomputed answers, and its 7 were right. No snapshot was stale. 0.6.0 was not run.

| Load | s | Echo of all | `status_board` | Write batch | |
|---|---|---|---|---|---|
| 100 and 1,000 of the portal, right after the load, on 400 connections | 50 | 17/41 | **16,600/28,391** | 79/1,235 | 390 a second completed. The others waited for a connection |
| The same again | 35 | 23/55 | 7,884/10,716 | 84/334 | 795 a second completed, and 2% were rejected |
| The same on 1,800 connections | 35 | 15/42 | 474/2,310 | 70/763 | 952 a second completed, and 13% were rejected. 136/254 in the last 5 s |
| 100 queries/s: the ten periods of 5 s with a deferred issue | 100 | 21/53 | **48/145** | 61/159 | Without the first second of each period |
| The ten periods between them, without it | | | 61/731 | 55/220 | |
| 1,000 queries/s | 35 | 21/47 | 127/501 | 76/304 | None was rejected |
| 100 queries/s, with four heavy queries from second 15 | 70 | 19/51 | 61/264 | 70/323 | The p99 of all queries rose from 164 to 431, and that of writes from 203 to 364. Three heavy queries finished, in 36 to 43 s |
| 100 queries/s, with SQL writers | 25 | 17/50 | 90/451 | 7,404/12,155 | 128,000 rows/s of 250,000. Guarded upserts still take two rounds |

The limit is the echo's half for the fetch, and then its last. The stages of a query were not sampled again.

## The portal

In the first run, every server still merged the load's files with 0.8 cores, and read 560 chunks of indexes and 1,200 parts of files a second. The median one was a third idle, and its reads took 8.5 ms.
On the worst they took 432 ms, and one had 125 running. A round took 670 ms, so its share of the threads did not protect it. What it waited for is not traced.

## The load

Half, 90% and all loaders had finished after 253, 261 and 318 s, against 103 s for the links. After 180 s, the median server had passed on about 25 of its 50 tablets, and about a fifth of the rows had been sent again.
So the builders move far more often than one slow machine requires. Most servers had a write pressure of 0.7 to 0.95.

## Next steps

1. Load many slices in one pass, and trace what a round waits for on a busy server.
2. Reject the portal's excess before it holds all connections of a pool.
3. Move a builder only if its rate, and not its momentary backlog, is lower. Trace the write pressure.
4. Trace the 1,000 queries a second, whose median is 2.6 times that of 100, and [the point reads](../design/deferred-issue.md#on-one-idle-machine) that are slower than in 0.6.0.
5. SQL writers neither commit guarded upserts in one round nor defer their issue. Whether the benchmark's writers or the gateways limit their rate is not known.
