# A server's own load is no slowness

**Problem.** On [twelve machines](../results/twelve-machines.md), healthy servers declared themselves slow or stalled 38 times in 9 minutes, and `wide` had
[up to 807 elections in 20 s](../results/speed-of-0.5.0.md#658e202c). [The detector](server-conditions.md) measured queues, and a move creates queues on the servers
that take the tablets. So each verdict caused the next.

## What the logs showed

| Verdicts | Evidence | Cause |
|---|---|---|
| Most | Recurring probe waits of 25 to 250 ms, with a typical one below 3 ms, in ticks below 60% utilization | The probe waited behind the server's scans. Their threads used little CPU time, so they probably waited for the mutex of a clustered copy |
| All stalls | Probe waits of 375 to 500 ms | The same. The stall rule did not even omit busy ticks |
| About one in seven | Recurring round trips of 29 to 169 ms | Probably bursts of the server's own event loop |
| One, in the simulator | Round trips of 12 ms instead of 2 | A round trip is the elapsed time minus the time for which the peer held the echo. On an idle link that is 200 ms, by a clock that was 6% slower |

## Decision

No signal may depend on the load that a verdict moves. [replication.md](../../docs/internals/replication.md#slow-servers) has the rules.

| Question | Chosen | Rejected on paper |
|---|---|---|
| The probe's wait | It precedes the queue, and its wait for a free thread is subtracted. In a pool without idle threads it computes for 10 ms, which shows whether other processes take the CPUs | Subtracting the process's CPU time, which was the first plan. Blocked threads use none |
| Threads that hang | A pool whose CPU time has not risen for 200 ms | A count of finished tasks. One long task with a mutex stops it too |
| Bursts of the event loop | The loop measures its longest busy period, with at most one system call per millisecond | Subtracting all its CPU time of a tick. At 30% utilization that would hide any delay up to 37 ms |
| The reference | The longest delay among the servers that cannot be left | The median. On a contended host, some of 60 servers are always far above it |
| Recurring delays | They must span 2 s, or be in 9 of 12 ticks | Three of ten periods alone, which three pauses within 0.7 s reach |
| The return of leaderships | As fast as they left | 16 a second, as after a restart. The sets of 50 leaders then change for 3 s, and each needs its own views |
| Clock drift | The lesser typical delay of a link's two ends, whose errors have opposite signs. A peak omits 1/12 of the link's idle time | Estimating the peer's rate, which a change of the delay disturbs |
| A client's own avoidance after a lost hedge | Only if the server has answered no scan on time for a second. Before, one pause of 50 ms sent all its scans to cold replicas, which then lost hedges in turn | Deleting it. Only the client can see a slow link to itself |

**Wrong guesses.** I first took the lesser end for peaks too. Packet loss and pauses of 50 ms then went unnoticed: the frames behind a late one arrive with it, and only the last is echoed.
I also required the span of 2 s of every recurring delay. A server with a tenth of its CPU time then made queries wait for admission for 3.3 s,
and still for 1.9 s with a verdict after 9 ticks. The client's immediate avoidance had hidden that. Three ticks far above the peak now suffice, and a query stops waiting for the admission of a server that has become avoided.
One saturated tick at first explained any delay, but the work that queues during a pause can saturate one. And a peer reported only its last tick, which on an idle link can always be empty.

## Cost

- Intermittent delays are noticed after 2 s at the earliest, and a client avoids a server a second later than before.
- A slow data disk shows only if the WAL is on it, or if it blocks every scan thread. Otherwise only clients avoid it.
- Of 60 servers, 6 can be slow instead of 20.

## Tests

`one_lost_hedge_moves_no_later_scan`, `ReadBurstTest` and `a_drifting_clock_moves_no_leadership` in `tests/scenario/client`, and `slow_server_detector_test.cc`.
The simulator's event loop takes no time, so only unit tests cover busy periods.

`ImpairmentTest` allows 1.2 times the healthy p99, and that of distributed queries is near this limit. Over the schedules of this work, it was 28.6 to 31.8 ms when healthy and up to 35.9 ms when impaired.
An unrelated change of the schedule can therefore fail a case.
