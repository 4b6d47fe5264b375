# The threads of a gateway's scans

**Problem.** [At full size](../results/full-size-with-brownouts.md), 1,000 dashboard and 10,000 portal queries a second collapsed to 58, on gateways that were two thirds idle. One thread per gateway ran a table's rounds, loads and lookups,
with all their system calls, TLS and merges. On those machines a gateway spent twice as long in the kernel as in user code.

## Method

`nyala bench --profile wide` with 1.2 million rows, 1,000 upserts/s, round trips of 6 ms, and one gateway on 8 of 32 CPUs, without TLS. It got a sixth of the target: 333 dashboard and 3,333 portal queries a second.
Each figure is one run of 5 to 7 s with `--no-checks`, with other tests and builds paused. A *slow* gateway had its shared client stopped for half of every 2 to 8 ms.
That reproduced the saturation, but not the timeouts of rounds. Those had further causes, in [the handling of silence](silent-servers.md) and in the scans that a failed round sent to the tablets.

## Roofline

A gateway needs about 100 rounds a second, each with a feed's request, a batch of lookups and one of loads: 18,000 calls in 6,000 packets each way. At 3 µs per call, 8 µs per packet and 40 µs per query, that is 0.3 cores, of which 0.2 need the one thread.
It took over 0.86: a third in system calls, a fifth in passes over the 3,000 tablets, and a fifth in the allocator, partly for their copies.

## Changes

| Build | Scan thread | p50/p99 | Slow gateway: queries/s |
|---|---|---|---|
| Before | 86%, and waiting for a CPU otherwise | 107/191 ms | 1,733 |
| Shared tablet lists, merges on the pool, stretched rounds | 81%, the same | 59/158 ms | |
| Also socket threads, which took 17% each | 67% | 36/85 ms | 3,559 |
| Also 8 instead of 56 bytes per tablet in a fan-out, no timers for its calls, and no hedge races | 48 and 52% | 31/48 and 32/50 ms | |

The changes of one row were not measured separately.

| Question | Chosen | Rejected |
|---|---|---|
| How to use more cores | Threads for the sockets and TLS, below the `Network` interface | A coordinator each for feeds, lookups and loads. That multiplies the packets, and loads need their view's thread |
| The order of work on a saturated thread | All responses, then 0.5 ms of new requests. The excess waits before it has a snapshot, and keeps its statement's slot | Order of arrival, in which each round waits behind new queries |
| A socket thread that gets no CPU | The detection of silence waits for a barrier through all socket threads | Judging by the thread's timers, which are then on time: half of the servers would be taken over |

## Feedback loops

| Loop | End | Evidence, by default in the simulator |
|---|---|---|
| Slow rounds overlap, at the full fixed cost | The interval grows with their pending calls | 12 servers that answer after 150 ms get 3,743 calls instead of 5,100 |
| A round waits on each server behind the lookups and loads | Rounds have a share of the threads | Beside a backlog of 0.5 s, a view answers in 2 ms instead of 466 |
| Processes with one scan each wait on the servers, after their snapshots | They pause before the next | 233 clients: 258 ms in the servers' queues instead of 948, at 241 scans/s instead of 246 |
| One slow server lowers the limit of lookups, which do not cause its delay | 32 combined lookups count as one read | With one server 200 ms late, none of 2,000 is rejected instead of 429 |
| The scans that a view hands back look like new load | They start no overload | A single burst of 500 had lost 297 |
| A waiting session wakes to poll for its cancellation | The first poll follows twice the last long wait | Real processes at 63 ms: 3.1 sleeps per query instead of 4.0 |
| A gateway without a free slot rejects dashboards as it does the portal | Frequent statement texts are rejected first | Only a functional test |

## Past the limit

Separate processes sent 333 dashboard queries a second on 200 connections, and the portal's on two pools with the same seed, without writes. A last run of the load in the method gave 39/97 ms, with the thread at 55%.

| Portal queries/s | Completed in all | Dashboards, p50/p99 | Rejected | Scan thread | Idle CPUs |
|---|---|---|---|---|---|
| 6,000 on 700 connections | 6,306 | 39/80 ms | None | 59%, and waiting for 8% | 42% |
| 18,000 on 1,600 | 5,790 | All, in 281/442 ms | None: the excess stayed in the pools | 58%, and waiting for 42% | 30% |

So the gateway keeps 0.9 of its rate and the dashboards survive, but the portal is not rejected. Its statements lend their slots while they wait, and the 512 slots hold the rest.
An earlier run of 24,000 portal queries a second on 1,900 shared connections completed 4,496 and rejected 5,700 a second, in 34/135 ms. The uncached scans of `dense` were not measured again.

## Wrong guesses

- **Stretching the interval from four running rounds on.** On three servers, the larger batches cost slow lookups an eighth of their capacity, and their limit oscillated. Small clusters have little fixed cost to save.
- **Two delayed scans show an overload.** A stall does that too, so a pause needs four.
- **One task for all views saves wake-ups.** On 60 machines a view's task took 4 ms, of which 1.2 were CPU time. Six in a row would take longer.
- **glibc's per-thread cache is too small.** With 512 objects per size instead of 7, the thread took 52% instead of 48%.
- **The sessions' `nice` value starves the scan thread.** At 5, it got 57% of a CPU instead of 47% under overload, and the gateway completed 5,076 queries/s instead of 4,496. The benchmark's client limited that run, so it was not adopted.

## What remains

On 60 machines at 1,000 queries a second, the scan thread was 17 to 24% busy and 1 ms late, and nothing collapsed.

- One thread still decodes, checks and answers every query of a table, and builds its fan-outs. Here a gateway completed 6,667 queries a second at most, with that thread at 60% and waiting for a CPU for 35%.
- Under overload, the scan thread and its socket threads wait behind the sessions that they wake, beside idle CPUs. `SCHED_BATCH` for the sessions is untried.
- A fan-out still visits each tablet twice, and a table with ranges is pruned tablet by tablet. Loads at different snapshots are separate fan-outs.
- A session takes about 520 µs per query, with a flat profile. That is 1.9 of 8 cores at the target.
- A rejection costs a session a quarter of an answer, so a gateway whose own CPUs are the bottleneck cannot complete 0.9 of its capacity at three times the load.
- The socket threads add six wake-ups to a query's path, each about 0.5 ms on the virtual machines. `nyala.socket_threads = 0` avoids them, and was not compared there.
- A delay that a class does not cause still lowers its limit. A native process that runs a single scan and exits is not limited.
