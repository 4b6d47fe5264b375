# Where a failover spends its time

**Problem.** In `wide`, the longest write stall was 727 ms after `kill -9`, 1,633 ms after a pause and 6,667 ms after a wipe,
against targets of 300, 1,500 and 300 ms. In simulation the same failover took 18 ms, so the protocol was not the main cost.

**Method.** A temporary patch logged each peer failure, election and client retry, and the worst latency of every 300 ms.
*Scaled* runs had 12 or 14 servers on 8 cores, with a disk that other work shared; *full* runs had 60 servers on 32 quiet cores.
Each figure is one run. The write path became cheaper during this work, so only figures in one row of a table are comparable.

## A killed process closes its sockets last

The first election ended 6 to 17 ms after the connections were reset, but the reset came 84 ms after the signal. Linux unmaps a
process's memory before it closes its files, and this server had only 400 MB.

| Option | |
|---|---|
| A thread with a file table of its own | Threads exit in no defined order, and the last one frees the memory with the shared table still open |
| A watchdog that tells the peers | A second protocol, and clients would still wait |
| **A process that shares the address space** (`CLONE_VM`) and exits after the server | The server's exit then frees nothing |

| From the signal to the first peer's notice | Without | With |
|---|---|---|
| Scaled | 84 ms | 6 and 7 ms |
| Full | 48 ms | 11 ms |

The price is a second line in `ps` that repeats the server's memory.

## The longest stalls were not caused by the fault

In a full run the failover itself stalled writes for 280 ms, and the seconds after the restart for 1,111 ms. I blamed the restart, fixed
what the next section describes, and then measured 1,548 and 1,041 ms. Of ten full runs, those with a long load had such a stall and
those with a short one did not: it came about 60 s after the servers had started, whatever the fault.

That is the age at which a WAL segment is released. Every replica pins the oldest segment, so all 9,000 flushed at once, on one disk.
These flushes are not urgent, and are now paced at one per replica in 40 s. With 60 servers, 4.5 million rows and 15,000 upserts/s:

| | Most flushes in 10 s | Longest write after the 60th second |
|---|---|---|
| At once (6 cores) | 6,614 | 6,689 ms |
| Paced (8 cores) | 2,703 | 93 ms |

The runs had different cores, and the first also had about twice the latency before that second. The same mechanism may explain the original
6,667 ms. I did not repeat the full runs afterwards.

## A restarted server led too early

In a scaled run with a stall of 458 ms, the
restarted server won an election and acknowledged that tablet's first write 270 ms later. It had asked for leadership as soon as one
tablet's log was read, while the entries of all tablets were still being applied. Its backlog could also raise the write pressure
that its peers throttle by. It now asks only after 2 s without any backlog, and reports no pressure until then: 139 ms.

## A silent failure

| Step, scaled | Before | After |
|---|---|---|
| The last peer notices | 1,116 ms | 825 ms |
| Elections are over | 20 ms later, or more when a refused pre-vote waited for its retry | 13 ms later |
| Longest stall, at the full query rate | 1,571 and 1,445 ms (already with a timeout of 8 ticks instead of 9) | 1,239 ms |

After the election, a second's worth of blocked queries runs at once, and every round trip of the writers then takes 150 to 300 ms. So
it paid to remove round trips: a writer resends its whole backlog to a leader that a probe has found, instead of one write first, and
the transfers that spread the leaderships wait a second. These two were not measured separately. A full run stalled for 1,211 ms.

**A shorter timeout alone would have caused elections under overload.** With three spinning processes per core, servers were silent
for 4 ticks 153 times, for 5 ticks 45 times, for 6 ticks 11 times and for 7 ticks 3 times. So a peer that returns from a silence of 4
ticks or more may be silent for twice as long in the next 10 s. No peer went down in that run. The test for this also showed that a
starved server, which counts ticks, waited for a second late tick before it pinged. It now pings at once.

Query p99 cannot stay within twice its value here. A latest snapshot needs every leader, so a tenth of the queries in those 10 s wait
for the election. A majority of followers could bound the snapshot, but closing it takes a promise to refuse the leader's entries,
which is an election.

## A wipe

The wrong guess was the disk: deleting the server's files on a file system with `discard`. In full runs the stall was 190 ms with the
deletion and 333 ms with a rename instead. On tmpfs a scaled run still stalled for 170 ms.

The logs showed `copied at index=0`. Small tablets had never flushed, so a copy was an empty checkpoint and then the whole log, which no
limit applied to: 340 bytes per row instead of 71, read back from one WAL, written to another and applied at the priority of writes, for
150 replicas at once. The source now flushes first. The master also starts at most 16 copies per machine. A full run then
stalled for 237 ms, and query p99 rose from 44 to 119 ms.

**Every moved leader cost each connection a whole scan.** A gateway's backends cache routes separately, and a single-round scan is
discarded if one of 3,000 leaders has changed. While leaderships move, every query therefore scanned twice. A client that has seen a
change now confirms the leaders first in its next scan, and a server refuses such a request as a whole, so that the other calls are
cancelled early. In simulation, 1 of 30 scans during a return of leaderships is wasted.

## Slow servers

With 3 s added to each executor task of one simulated server:

| Read | Before | After |
|---|---|---|
| Aggregate | 126 ms | The same |
| Row stream | 3,004 ms | Under 400 ms |
| Key lookup | 3,001 ms | Under 400 ms |

A call was slow only in comparison with the other calls of its fan-out, and a chunk or a lookup has no others. Their work is bounded,
so a fixed 250 ms serves. A fixed threshold fires for every call once all servers are slow, so one read in 20 may hedge.

The 5 s tails of `all_time` in [separate-machines.md](../results/separate-machines.md) remain unexplained.
