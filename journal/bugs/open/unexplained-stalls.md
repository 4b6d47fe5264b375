# Unexplained stalls and a ceiling of queries

**Found by.** A reading of the journal of 0.3.0.

**How it showed.** On 60 servers, only 136 to 219 of 300 queries a second completed, and writes once stalled for 1.05 s
([separate-machines.md](../../results/separate-machines.md#the-third-series)). One machine had a ceiling of 325 queries a second ([scan-cache.md](../../design/scan-cache.md)).
`wide --fault kill` stalled writes for 18 s at a load average of 107 ([baseline.md](../../results/baseline.md)).

**Attempts.** Neither separate machines nor the 38 GB of `wide` were available. These are single runs of `nyala bench --profile smoke --memory-limit 1GiB`
on a shared machine, at load averages of 12 to 20. Both had right answers.

| Further options | Result |
|---|---|
| `--query-rate 700 --connections 100 --duration 15` | All 10,500 queries completed, the slowest in 20 ms |
| `--tablets 600 --write-rate 50000 --fault kill --duration 40` | The longest write stall was 101 ms |

A second series impaired one of 8 servers, with 2 threads each, for 20 of 30 s. It had 96 tablets, 4 million rows and 300 queries a second on 200 connections, at load
averages of 45 to 135 on 32 cores. Query admission was a suspect, since it starts at 200 queries a second, so a patched build turned it off. All answers were right.

| Fault | Admission | Query p50 of each run, ms | Slowest query, s | Slowest write, s |
|---|---|---|---|---|
| None | On | 21 | 0.2 | 0.1 |
| `stutter` | On | 5,751, 27, 10 | 13.1, 0.5, 0.5 | 0.5, 0.4, 0.4 |
| `stutter` | Off | 64, 40 | 1.3, 0.5 | 0.4, 0.4 |
| `busy-server` | On | 2,488, 384, 8 | 6.9, 4.2, 4.0 | 2.0, 4.0, 4.1 |
| `busy-server` | Off | 10, 15 | 6.1, 3.5 | 5.7, 3.7 |

**Result.** **Open.** No fixed limit near 325 queries a second exists. Two runs with one impaired server looked like the original: every kind of query took seconds, while
the median write was as fast as without a fault. Both had admission on, but four others with it had a median below 0.4 s, and the machine's load varied too much to name a cause.
The point reads' 10 s need no cause of their own: the load is open loop, and all kinds of query wait for the same connections.

One server without CPU time stalls writes for 2 to 6 s, with or without admission. It keeps its leaderships until it [finds itself slow](../../design/slow-servers.md), which takes
at least 2.3 s of its own ticks. That could explain the stall at a load average of 107, but was not shown for it.
[The new detector](../../design/server-conditions.md) has cut that stall to between 0.6 and 1.2 s.

A server that is stopped for 600 of every 630 ms takes longer to be avoided. In five trials on five servers, writes took 0.6 to 1.2 s each for the first 1.9 to 5.1 s.
Under the [history checker's load](../../results/histories-with-views-and-changes.md), the slowest small write of four trials took 0.4, 2.0, 4.4 and 7.3 s, the last being the whole fault.
Each pause is below the failure timeout. The cause was not traced further.

[Takeovers](../../design/takeovers.md) have ended that write stall in simulation. The real trials were not repeated.

**Test.** `a_server_without_cpu_time_delays_no_request_by_a_second` in `tests/scenario/client/takeover_test.cc` has those pauses, in virtual time. Nothing reproduces the ceiling reliably.
