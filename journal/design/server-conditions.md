# One condition per server, for leaders and clients

**Problem.** [The first detector](slow-servers.md) met its target for the five faults that it was built with, in a simulation whose scans cost nothing.
With scan threads at half of their capacity, four kinds of requests and milder faults, it missed 8 of 13 faults. A hung WAL delayed requests for 5.5 s and failed some.
Blocked worker threads failed requests for good, because the server kept answering pings and kept its leaderships.

## Options

| Option | Verdict |
|---|---|
| Lower the limit of three times the median plus 10 ms | Rejected on paper. The root mean square of a second is so correlated from tick to tick that 18 ticks are little more than two samples |
| Order statistics over independent ticks: a quartile for constant delays, a third highest for recurring ones, a minimum for a standing queue | Chosen. The quartile ignores noise, so its limit can be low |
| Clients shift a share of the reads by the reported queue time | Rejected on paper. Changing sets of tablets defeat the scan cache, and writes would stay |
| A flag in every read response | Rejected on paper. It needs a field in each message, and an avoided server gets no read that could report its recovery |
| The response to a client's ping has the condition | Chosen. A stalled server counts as silent, so scans, writes, transactions and distributed queries move with the code that they had |

A queue is no fault if the server's own work causes it: the slowest of equally overloaded servers would give up its share, and a hot tablet would move for ever.
So the ticks in which the process used over 60% of its threads do not count.

The states *late* and *saturated* are gone. The first made a leader prefer its other followers after a single outlier. No figure below changed without it,
since a leader stops deferring a follower that is ahead of the chosen one anyway.

## Results

`ImpairmentTest` with 3 simulated servers, one of them impaired and a timestamp voter. The figures are p99 in virtual milliseconds from 4.5 s (before) or 4.9 s (after) after the onset, for
writes / aggregates / point reads / distributed queries, with one seed.

| Impairment | Before | After |
|---|---|---|
| None | 21 / 18 / 10 / 31 | 21 / 19 / 10 / 30 |
| `disk_delay_10_ms` | 36 / 30 / 13 / 39 | 20 / 18 / 10 / 30 |
| `disk_delay_90_ms` | 20 / 18 / 10 / 28 | 21 / 18 / 10 / 28 |
| `half_of_the_cpu` | 24 / 29 / 15 / 41 | 21 / 19 / 10 / 31 |
| `late_worker_threads` | 20 / 36 / 20 / 48 | 20 / 18 / 10 / 30 |
| `network_delay_50_ms` | 24 / 21 / 10 / 31 | 24 / 21 / 10 / 30 |
| `network_delay_8_ms` | 38 / 34 / 28 / 61 | 24 / 22 / 11 / 31 |
| `packet_loss_3_percent` | 23 / 20 / 10 / 30 | 23 / 20 / 10 / 30 |
| `packet_loss_with_fast_retransmission` | 38 / 39 / 35 / 51 | 21 / 19 / 10 / 30 |
| `slow_scan_threads` | 20 / 27 / 20 / 34 | 20 / 18 / 10 / 30 |
| `stutter_300_ms` | 22 / 20 / 10 / 31 | 22 / 19 / 11 / 30 |
| `stutter_50_ms` | 59 / 59 / 24 / 71 | 20 / 19 / 10 / 29 |
| `stutter_every_2_s` | 127 / 204 / 17 / 218 | 21 / 19 / 10 / 30 |
| `tenth_of_the_cpu` | 24 / 21 / 11 / 32 | 23 / 21 / 11 / 32 |

`ServerFailureTest` with 9 servers, the longest request:

| Failure | Before | After |
|---|---|---|
| Crash | 78 ms | 61 ms |
| Power loss | 1,161 ms | 1,220 ms |
| Hung WAL | 5,539 ms, and 7 requests failed | 827 ms |
| Blocked worker threads | Requests failed | 776 ms |

On real processes, with 6 servers, 96 tablets, 30,000 upserts/s and 300 queries/s, at load averages of 30 to 105 on 32 cores, `nyala bench --fault busy-server` stalled
writes for 3,036 and 3,359 ms before, and for 1,191 and 616 ms after. Query p99 from 5 s on was 2.1 times the normal one in the first of those two, probably because each gateway session asked the former
leader once. In the second, sessions asked another replica first, and it was 1.01 times. With `stutter` it was 1.03 times, and that of writes 1.17.
At a load average of 106, three runs found no healthy server slow. They noticed a stop of 50 ms per second, but not one of 5 ms in every 10,
which the machine's noise exceeded.

The longest query took 107 ms with `kill` on 20 servers, and 870 and 1,061 ms with `pause`. That last run, at a load average of 128, also had two unexplained stalls of 0.5 and 1 s,
late in the pause. Writes to tablets without a replica on that server stalled too.

## Wrong guesses

- The second slowest link *of each tick* stood for the server. Packet loss hits the links at different times, so it went unnoticed. Each link now has its own history.
- The mean of a tick hid a pause of 50 ms and a retransmission after 20 ms. Links now report their peak too. A server's third highest peak is compared with the others' *highest*,
  or rare events that all servers share would make one of them slow by chance.
- A stall was judged by the recent peak alone. With syncs of 0.2 to 2 s on all servers, one long sync caused elections.
- A saturated server keeps sending responses while it works through its sockets, so writers never found it silent, and waited for 3 s although it had stepped down.
  They now look for a successor as soon as a ping is late.
- With the slow server avoided, the burst after each pause made a client avoid the two healthy ones in turn. It now avoids at most a third of the servers because of lost hedges.
- Hedges were blamed for scans that [bypassed admission](read-overload.md). The main cause was that a rejection counted as the server's failure, and a client asks no avoided server for admission.
  At nearly three times the capacity for 6 s, the longest scan took 15.4 s and 16 of 3,000 were rejected. Without that, it took 1.26 s, and without hedges during admission 0.93 s, at the full capacity.

## Limits

- In the simulator the probe's task is as slow as a scan's. On a real machine, a CPU quota that only the full load reaches is invisible to an idle server, which then relapses at doubling intervals.
- False verdicts were not counted on an idle machine, on `wide` or on separate machines. Delay, packet loss and slow disks were measured only in the simulator.
- A lower CPU frequency looks like the server's own work.
- A server whose scans wait for its disk while its peers have none can count as slow.
