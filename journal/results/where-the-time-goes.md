# Where the time of the main job goes

**This is not the full size.** No separate machines were available. One idle virtual machine with 32 cores, 125 GiB and one disk ran production's topology and traffic on a sixtieth of its rows:
60 tablet servers, 3,000 tablets, 50 million rows, and 250,000 upserts/s with 20 queries/s for 40 s. That took up to 52 GB of the 65 GB that were free. A run with 100 million rows gave no result, probably because the disk filled.

It is one run of 6eed196b with `python bench/time_breakdown.py --duration 40`. All 22 recomputed answers were right. The servers logged every request, which costs CPU time.

| | Load of 50 million rows | Batch of 1,000 upserts | `status_board` |
|---|---|---|---|
| Time; for requests p50 and p99 | 54 s | 10.7 and 24.6 ms | 12.5 and 24.7 ms; p50 5.3 without writes |
| Limit | 21 s | 5.4 and 13.3 ms | 0.2 ms |
| How the limit was counted | 3 replicas of 70 bytes a row, written to a log and to a file, at the disk's measured 992 MB/s | A program with only sockets and a synced log, with the same servers and rate, run just before | 8.3 million recent rows at 0.65 ns on 32 cores, without messages. That rate is from an earlier run of a bare scan loop |
| Time over limit | 2.6 | 2.0 and 1.8 | About 70 |
| Half, 90% and all servers had finished | 54.16, 54.17 and 54.18 s | Not attributable to a batch. A server's part takes 4.1, 6.3 and 11.6 ms at p50, p90 and p99 | 7, 9 and 11 ms. In the slowest 1%: 19, 27 and 31 ms |
| Long tail | 0.01 s | | 2 ms; 4 ms |
| A server's request, in the first 90% | 397 ms: 92% waiting for a majority to log and apply it, 5% preparing, 4% throttled | 4.0 ms: all of it waiting for a majority to log and apply it | 3.8 ms: 60% waiting for writes up to its snapshot, 24% scanning, 7% queued, 9% waiting for the event loop |
| Why the last were last | None was: each batch goes to all servers, so they end together | The slowest 1% wait 17 ms for their majority. No server has over 2.2% of them, and an even share is 1.7% | The last server waits 6.5 ms for its snapshot, and 22 ms in the slowest 1%. Its scan takes 1 ms, like the others. No server is last in over 5% |

The share of all 32 cores, from `perf` at 49 Hz. Writes and queries ran together.

| | Load | Traffic |
|---|---|---|
| Tablet servers: computing | 31% | 28% |
| Sending and receiving, in the kernel | 3.6% | 4.8% |
| Files, in the kernel | 1.1% | 5.1% |
| Scheduling, and other kernel work | 11% | 5.9% |
| Clients, gateway, masters and kernel threads | 6.8% | 6.2% |
| Idle | 46% | 50% |
| Written to the disk | 842 MB/s | 139 MB/s |
| Tablet servers' threads that waited for a core, on average | 29 | 8.3 |

## What stands in the way

- **The load is bound by the disk,** at 85% of its rate. It writes 46 GB where 21 would do, so the servers need less to write.
- **Queries mostly wait for writes.** Scans use 1 of the servers' 15.5 cores. The tail is not a slow server, but whichever has an uncommitted write below the snapshot. That is a matter of coordination.
- **Writes are at about twice their limit.** Threads wait for cores although half are idle, probably because each batch wakes all 60 servers at once.

**Not measured.** How a commit's wait divides into sync, network and scheduling; a real network; higher rates. The slowest 1% of `status_board` are three queries. No speed work followed.
