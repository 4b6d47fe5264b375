# Heavy queries beside dashboards: memory and links

**Question for separate machines.** On one machine, heavy queries raise the median write from 1.6 to 12 ms. [On 60](../results/full-size-with-views.md) they raised it to 2 s, and the p99 of dashboards to 17 s.
What causes the rest, and do the changes below remove it? One machine has neither data beyond its memory nor a network that uses the servers' own cores. Twelve servers, each with production's rows and requests,
are the fewest that keep several fetches per task in flight.

**Answer.** Dashboards waited for the *memory* of the heavy queries. That is fixed: their p99 fell from 7 to 17 s to between 0.2 and 0.4 s. Queues on the links are a second, smaller cause.
Writes of 2 s at the median did not occur on 12 servers. The worst 5 s had 0.7 s, without the control of the links.

## Method

Twelve servers of 4 cores with `--memory-limit 12GiB` had 600 million rows in 600 tablets, 11 to 12 GB each. One gateway and one client had 4 cores each: 56 cores for 46 minutes.
`bench/main_job` sent 50,000 rows/s in batches of 200, and 250 dashboard queries/s. Neighbors ran from second 15 to the end, at 40 to 55 s. **No answer was recomputed in these runs.**
The machines were noisy: the worst lost half of its CPU time to other tenants, and the p99 without neighbors varied from 65 to 440 ms. So only large differences count.

## Memory

The servers' logs had scans with 13 ms of CPU time that had waited for 6 s before their first step, on half-idle servers. Such a scan had lost its memory, and started again in the queue of the heavy account.
It is enough that one scan in a hundred does so: soon every connection waits. The code had two ways there, which were fixed together and not measured apart.

| Defect | Change |
|---|---|
| A task was medium while it fetched its inputs, up to 128 MB. Three of them filled that account, so a scan that passed 20 ms found no room | Tasks have their own account |
| The estimate from a scan's first steps, which may have page faults, could make it heavy | An estimate moves memory only after 50 ms |
| By reading: a round of a view became heavy after 20 ms, and a delayed round has more changes | It is light for 250 ms, like a build |
| A heavy task never found spare memory, so it fetched one megabyte at a time, at 45 MB/s | A query's later tasks start as heavy, and reserve eight fetches |

| Beside two distinct counts, a join and a sort | Query p99 alone, ms | Beside | Write p99 beside |
|---|---|---|---|
| Before, after the load; after a restart | 226; 123 | 16,923; 6,938 | 414; 668 |
| With these changes, two runs | 164; 183 | 340; 208 | 384; 296 |

The second build also has the other changes of that day, such as the overload control in the clients.

## Links

Each of 64 fetches could have 512 KiB in flight, which is 140 ms at 235 MB/s, and a write crosses such a queue three times. Four local servers, in network namespaces with links of 235 MB/s, had a median write of
12 ms beside four heavy queries, and of 36 ms at 75 MB/s.

| Option | Verdict |
|---|---|
| One window for all connections of a server | A stalled client would hold it |
| A fixed bound on each server's fetches | All receivers end up waiting for the slowest sender, whose queue is then their sum. It also limits a fast network |
| A delay-based window per connection, with a target of 1 ms, parts of 16 KiB and pauses below that | Good on the local links. **It collapsed on the real machines**, whose round trips vary by several ms: 17 MB/s per server instead of 60, and no better latency |
| The same with a target of 5 or 12 ms | Four queries ran about as fast as without it. Of eight, at 5 ms, none finished in 33 s |
| **A floor of 64 KiB, and a target that follows the jitter** | Chosen |

Eight heavy queries (two distinct counts, three joins and three sorts), in alternating runs:

| | Query p99 alone, ms | Beside | Worst median of a write in 5 s | Heavy queries completed in 40 s |
|---|---|---|---|---|
| With the window | 261; 439; 344 | 590; 301; 373 | 91; 97; 213 | 10; 4; 10 |
| Without | 66; 161; 323 | 191; 674; 1,797 | 81; 237; 727 | 11; 6; 5 |

In the simulator, on links of 20 MB/s, the slowest small write and scan together take 93 instead of 316 ms beside three distinct counts, and 66 instead of 640 ms beside a row stream. The heavy work takes 7% longer and 6% less.

## Other neighbors

One run each, with the earlier window at 5 ms.

| Neighbors | Query p99 alone, ms | Beside | |
|---|---|---|---|
| A load through the log, at 390,000 rows/s | 246 | 187 | On the local servers, before these changes: 11 and 101 |
| A backup at 150 MB/s and four stalled clients | 65 | 684 | 70 to 228 for 15 s. Then one server's disk took 270 ms for each of its 200 reads a second, and another's WAL stalled |
| Two each of distinct counts, joins, sorts and deep pages | 224 | 597 | 108 to 203 after the first 5 s, in which the gateway's four cores were nearly full |

## Thread priorities

On the local servers, with the first window, in one run of 10 s each. The p99 alone was 8 to 10 ms, and once 39.

| Heavy threads | Query p99 beside four heavy queries, ms |
|---|---|
| Niceness 5, without the window; with it | 43; 32 |
| A slice of 10 ms; also niceness 19 | 35; 26 |
| `SCHED_IDLE`, without the window; with it | 25; 20 |

`SCHED_IDLE` is clearly best here, and made no visible difference on the real machines. It stays off [for the earlier reason](work-permits.md#design): beside another busy process, a step that holds a mutex would stop the server.

## Wrong guesses

- **Small writes that merge into bulk entries.** Each submission is its own entry, so the main job has none of 32 KiB. The inversion exists beside a load, and is fixed: a waiting read or small write moves the apply to the write pool.
- Evicted pages, spills and write pressure. The servers read 4 MB/s, wrote 5 MB/s and had a pressure of 0.2.

## What remains

[A governor](heavy-work-governor.md) has replaced the window per connection, which failed on 60 machines. [The open issue](../bugs/open/heavy-work-misses-its-targets.md) lists it.
