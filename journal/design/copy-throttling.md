# Fixed against adaptive limits on copies

**Problem.** Repair should use at least 60% of the spare bandwidth while write p99 stays within twice its
normal value. The spare bandwidth is unknown and changes.

## On separate machines

**Method.** That of [docs/scaling.md](../results/scaling.md#repair): 15 servers on links of 400 Mbit/s, one of which is killed with
10.1 GB. Every run starts from the same disk images. *Share* is what the busiest source sent, over its link's spare
bandwidth for the whole repair. *Normal* is the write p99 between the failover and the first copy. It varied from 22 to 141 ms on these shared
hosts, so compare only the ratios, and trust no single run.

Copyset width 10:

| Copy code | Limit | Seconds | Share | Write p99, normal and during the repair |
|---|---|---|---|---|
| 0.1.0 | Adaptive, first version | 73 | 66% | 62, 349 ms |
| 0.1.0 | None | 51 | 94% | 22, 1,018 ms |
| Pipelined | None | 30 | 85% | 141, 1,236 ms |
| Pipelined | Fixed 20 MiB/s | 57 | 42% | 60, 100 ms |
| Pipelined | Fixed 40 MiB/s | 32 | 80% | 117, 152 ms |
| Pipelined | Adaptive, first version | 54, 49, 52 | 57%, 51%, 49% | 1.2x, 1.2x, 2.1x |
| **Pipelined** | **Adaptive, second version** | **60, 55, 51** | **47%, 50%, 55%** | **1.4x, 1.7x, 2.3x** |
| Pipelined | The same, more tolerant | 53, 50, 56, 51 | 48%, 51%, 50%, 48% | 1.7x, 1.7x, 1.2x, 1.5x |

Width 4, where four sources keep their links full throughout, tells the two adaptive versions apart:

| Limit | MB/s | Share | Write p99 over normal |
|---|---|---|---|
| Adaptive, first version | 108, 109, 103 | 63%, 67%, 62% | 2.0x, 2.8x, 4.6x |
| **Adaptive, second version** | **100, 113, 106** | **66%, 64%, 57%** | **1.5x, 1.4x, 1.0x** |

The second version's runs had a higher normal p99 (62 to 87 ms against 28 to 43), which flatters its ratios. Its p99 during
the repair was 62 to 124 ms, against 87 to 127.

A fixed limit that is chosen for the link was the fastest setting with a tolerable p99, so `--min-copy-rate` and
`--max-copy-rate` exist. The default stays adaptive, because a limit that is too high for the link costs a factor of 9 to 46 in p99.

**What the runs exposed.**

- In 0.1.0 the tail was one stall of 0.9 s at the start. Checkpoints were old, so leaders sent the log since then to
  all new learners at once, outside the limit. A source now flushes first.
- In 0.1.0 one source sent 2.3 of the 10 GB, and six servers sent nothing. A copy now takes the less busy voter, and the
  busiest of 10 sources sends 1.2 to 1.5 GB. That shortens the repair, and lowers the share.
- Pipelining took away an accidental bound. With one chunk in flight, a limit above the link's rate built no queue. With
  eight, it did, and the source had reserved time for all of them, so a decrease took effect late.

**The second version** made four changes, which I did not measure separately. The source reserves for one chunk at a time. The
limit rises by 2% instead of 10% near the throughput at which latency last rose. It is not cut again while latency falls. The
tolerance includes three times the usual deviation, and a WAL write is judged against the time of a commit.

**Why the share stays near 50% at width 10.** At any moment the busiest link carried 75% to 87% of its spare
bandwidth. But in the run that I examined, few copies remained for the last 15 s, and a tablet is copied from one source. Before that, several
sources stayed at a third to a half of their link, although no link of theirs was full. A server cannot tell its own congestion from a
peer's, or from the CPU that the tunnel takes.

**Wrong guess.** That this was noise, which a higher tolerance (75% of a commit instead of 50%) and a longer memory of the
congested rate would ride out. The last row of the first table shows no gain, so both were dropped.

## In simulation

`bench/experiments/copy_throttle_policies.cc` runs real hosts, each behind a FIFO link of 125 MB/s. One host takes
writes while 1 GB is copied from it. Write p99 without copies is 3.5 ms. The link has no TCP and no noise, and the disk never
saturates. Each cell is the share of the spare bandwidth that the copy used, and write p99 during it.

| Limit | Writes at 10 MB/s | At 50 MB/s | At 90 MB/s |
|---|---|---|---|
| Fixed 20 MB/s | 17%, 3.5 ms | 26%, 3.5 ms | 57%, 3.9 ms |
| Fixed 60 MB/s | 51%, 3.9 ms | 78%, 5.1 ms | 98%, 114 ms |
| Fixed 1,000 MB/s | 97%, 558 ms | 5 s, and writes are refused | 5 s, and writes are refused |
| Adaptive, first version, one chunk in flight | 67%, 6.3 ms | 77%, 7.6 ms | 80%, 7.4 ms |
| **Adaptive, second version** | **65%, 5.0 ms** | **76%, 5.6 ms** | **82%, 6.0 ms** |

No fixed limit meets both goals at more than one load. When the followers of the written group were sources too, p99 rose to
about 20 ms. The likely cause is that they lead no written group, and so have no commit latency to react to.

**Two earlier versions that failed.**

| Version | 10 MB/s | 50 MB/s | 90 MB/s | Cause |
|---|---|---|---|---|
| Back off at 1.3 times the baseline | 20%, 3.9 ms | 34%, 5.2 ms | 50%, 5.2 ms | Probably noise: windows of one sample counted, and the baseline could only fall during a copy |
| At 1.5 times, with at least 8 samples | 31%, 9.4 ms | 39%, 10.3 ms | 46%, 9.4 ms | The receiver chose the chunk size |

The second was worse than a fixed limit on both counts. The receiver had no foreground load, so its limit
and its chunks grew. One 2 MiB chunk holds this link for 17 ms however long the pause after it, so the source
kept backing off to no effect. The burst matters as much as the rate. Now both ends bound a chunk to 2 ms at
their own rate, and a back-off starts from the measured throughput.

## Round trips instead of commits

**Problem.** `DataMovementTest` has whole simulated clusters under four kinds of requests, on links of 2 MB/s. When 3 servers joined 6, p99 rose fourfold: a new server leads nothing,
so it had no commit latency and filled its own link. In a repair, a server with such a full link also slowed the commits, and so the copies, of all its peers.

The signal is now the lower quartile of the round trips on a server's links, and a chunk takes 1 ms instead of 2. Ratios are p99 during the copies over normal, with one seed before and four after.

| | Before | After |
|---|---|---|
| 3 servers join 6: aggregates; writes | 3.9x; 4.2x | 1.1x to 1.8x; 1.6x to 2.4x |
| The same, MB/s | 3.6 | 1.3 to 2.9 |
| Repair of 1 of 6 servers: aggregates; writes | 1.4x; 1.4x | 1.4x to 1.5x; 1.4x to 1.6x |
| The same, seconds for 52 to 57 MB | 27 | 14 to 19 |
| The same, share of the spare bandwidth while all servers send, with framing and pings | Not measured | 68% to 79% |
| `copy_throttle_policies` at 10, 50 and 90 MB/s: share | 65%, 76%, 82% | 56%, 59%, 52% |
| The same, write p99 | 5.0, 5.6, 6.0 ms | 3.8, 3.7, 4.2 ms |

The first two rows moved 107 MB before and 53 MB after. The last two are a loss. That experiment's writes have one round trip, so they would tolerate a longer queue than a client's, which have three.
Over a whole repair, only 30% to 40% of the spare bandwidth carries data, because the last copies have few sources. Writes miss twice their p99 while servers join, probably because these replicas are so small that over 1% of
the writes meet a leadership transfer.

| Tried | Result |
|---|---|
| The new signal alone, with chunks of 2 ms | Joining: 1.4x and 2.3x. The repair took 17 s |
| A tolerance of 35% of a commit instead of 50% | Joining writes 1.9x, but shares of 59% in the repair and 41% to 53% in the experiment |
| The same with chunks of 1 ms; of 0.5 ms | The repair's share was 69%; 74%. The latter doubles the messages again |
| A tolerance of 100% | Joining: 3.2x and 3.6x |
| A decrease to 90% instead of 85% | One run of the experiment built a queue of 50 ms, and its source lost its leadership as a slow server |
| A new server averages its first second as its baseline, instead of taking the lowest value | The experiment reached 63% to 76%, but joining aggregates 2.2x to 2.5x, since that second includes copies |

After a power loss of one of three racks, with its master, the longest request took 1.2 to 1.4 s in the simulator.
