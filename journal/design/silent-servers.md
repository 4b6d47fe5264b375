# One mechanism for a server that does not answer

**Problem.** [On 60 machines](../results/full-size-with-brownouts.md), a disconnected rack cost queries 5 to 7.8 s, and its return 2.5 s. A gateway that lost 60% of its CPU time stalled for 12 s, and overloaded gateways timed out for lack of a timestamp majority.
The client had four overlapping mechanisms: [hedge races and a circuit breaker](early-hedging.md), and the silence detector with its [takeover requests](takeovers.md).

Figures are virtual time, from `failure_target_test.cc`: round trips of 1 to 14 ms, three racks with one master each, a view, a scan with large responses, and a writer.

## Causes

| Symptom | Cause | Change | Slowest request, before and after |
|---|---|---|---|
| A lost rack | Once one response had 16 KiB, a scan ignored takeovers, reissued two calls, and left the others for 5 s. A step of a view has that size after a short stall | A new leader always moves the call. The followers have then confirmed the silence, so the client's own link is not its cause | 5,056 and 113 ms, on 12 servers |
| Its return | The servers had reconnected and taken their leaderships back, while the client's connections were still in TCP's backoff. The simulator had no backoff, and now has it as an option | A hint that names a server after a second of silence replaces the connection | 2,138 and 100 ms, on 60 servers |
| A late client | The loop handles input for 0.5 ms, and then all due timers. Each report of silence requested a tick of all fan-outs within 0.25 ms, and the allowance for a late loop ended at 50 ms. So a loop with long ticks read almost nothing, found all servers silent, and reissued everything | Ticks and verdicts wait until the loop has handled its input, and silence counts only up to that time. The allowance has no limit | Found by reading. The simulator charges no CPU time, so its test only pauses the client |

The first test did not show the 5 s, because its responses were just below 16 KiB.

The scan that once waited for a minute for an idle server was not explained. Its log was lost, and no lost wake-up was found in the client's routing or in the servers' read waiters.

## What was deleted

| Deleted | What remains |
|---|---|
| Hedges by the median latency of a fan-out, by 250 ms for small calls, their budget, and the held responses of a race | A call moves when its tablet has a new leader, when its server answers no ping for 150 ms, or when that reports a stall |
| Avoidance for 2 s, or for 250 ms to 4 s | One flag per server, which a failure, silence or the server's verdict sets, and its next normal answer clears |

The second rule needs no leader, so it also serves old snapshots, and clusters without takeovers.

**The price.** If only the scan threads of a server stop, the first scans now wait for that server's verdict: 778 ms, where a hedge took 30 ms. The budget allowed that for only one fan-out in 20, and none under overload.
A delay below the verdict's 250 ms is now waited for. The brownouts of real machines slow the event loop too, where a hedge never helped, because a follower needs its leader.

## Waiting by the spread of round trips

On real machines, takeovers that waited 150 ms were a tenth faster than the eager ones. The simulator shows the same once one frame in ten is 8 ms late. Figures are of 60 servers and 3,000 tablets, without a fault.

| Option | Takeovers in 2 s | Median of a write and of a view's query, ms |
|---|---|---|
| The ping's timeout is 1.25 times the lowest 90th percentile that any method ever had | 509 | 36, 29 |
| The followers also wait for twice the usual peak of their links | 592 | 38, 29 |
| **The timeout adds twice the distance between that percentile and the median,** over 128 calls instead of 32, and only of methods in use | 0 | 30, 23 |

The second did nothing, because a link's peak omits the possible error of the peer's clock, and so is often zero. The client is the better judge anyway, since it has samples of all servers.
The three parts of the last row were not measured alone. With even round trips and stalls of 3% of the time, the p99 stayed at 64 and 55 ms, from 59 and 56. A lost machine now costs 88 ms instead of about 80.

**Slow followers.** A slow or saturated follower was never a candidate, so a lost leader of two such followers was replaced only after the failure timeout: 854 ms. With 17 slow servers of 60, every machine leads such a group.
They now become candidates after 100 ms more, which gives 243 ms.

## Results

The simulator has 60 servers with four peers each, 3,000 tablets and [a deferred issue](deferred-issue.md). Each row is one run, in ms.

| | Slowest request | p99 of the view's query afterwards | Target |
|---|---|---|---|
| Healthy | 45 | 45 | |
| A lost machine | 96 | 36 | 500; twice the healthy |
| Its return | 48 | 40 | 1.5 times |
| A disconnected rack | 124 | 34 | 1,000; three times |
| Its return | 55 | 42 | 1.5 times |
| Three restarts in turn | 69 | 42 | 1.5 times |

The simulator has no CPU limit and no cold cache, so these show only the protocols. A missing timestamp voter raised the median write from 32 to 39 ms, because each fetch then needs two rounds.

On real processes, `nyala bench --profile smoke --fault lose --fault-scope rack` with nine servers had a slowest query of 101 ms, and all 171 checked answers were right. The machine ran other work, so that only excludes stalls of seconds.
[On 60 machines](../results/full-size-with-deferred-issue.md), the slowest query during the loss and return of a rack took 1,078 ms, against 7.8 s before.
