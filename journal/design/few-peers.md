# Few peers, and few packets between them

**Problem.** [On 60 machines](../results/full-size-with-brownouts.md), a load made the balancer copy 2,460 replicas. Each server then had 15 to 22 peers, and sent 2,600 Raft frames a second where its writes need 500.
Each packet costs about 0.3 ms there. Peers also went down up to 84 times per server during the load, although all were alive.

## Where the frames come from

On 12 local servers with production's 250 batches a second and no slow one, a server sent about 600 frames a second: 260 appends, 240 acknowledgements, 35 for rounds and closed timestamps, 15 commit notifications and 12 pings.
So nothing is left to piggyback while all is well. The rest comes with slow machines: a leader whose usual follower is slow or late sends every batch to each of its other followers, and so does each successor of a slow leader.
The bound is 500 frames a second for each peer.

`bench/experiments/peer_frames.cc` runs 60 real hosts in simulation, with a fifth of the machines in a brownout. It has no takeovers, and a frame costs no time, so it understates what peers cost. Three seeds each, before the other changes below:

| Peers | Groups; pairs | Frames/s | Of those, pings | Batch p50, ms | p99, ms | Sources of a repair |
|---|---|---|---|---|---|---|
| 2: disjoint triples | 20; 60 | 667, 669, 688 | 75 to 81 | 40, 41, 29 | 73, 78, 61 | 2 |
| **4: distances 1 and 2** | 60; 120 | 748, 739, 759 | 98 to 106 | 40, 46, 28 | 77, 85, 62 | 4 |
| 6: the former width in three racks | 60; 180 | 796, 783, 792 | 117 to 126 | 42, 47, 32 | 79, 100, 67 | 6 |
| 10: the former width without racks | 120; 300 | 1,179, 1,147, 1,160 | 182 to 205 | 43, 45, 36 | 79, 82, 71 | 10 |
| About 18: after the balancer's moves | Over 200 | 1,853, 1,840, 1,833 | 240 to 252 | 43, 47, 33 | 77, 87, 69 | 18 |

Without brownouts, 4 and 6 peers had 520 and 529 frames. **The default width is now 4.** Triples gain little more, give a lost server's terabyte two sources, and need a server count that divides by 3.
A slow leader's tablets go to two successors at any width of a three-rack ring. The price is a repair with 4 sources instead of 6 or 10, so a cluster that values its repair time more should set 10.

## Packets

Each direction of a link had its own connection, so TCP answered every frame with a packet of its own. Segments per frame, for an append and its acknowledgement on loopback:

| | 250 a second | 8 a second |
|---|---|---|
| Two connections | 2.0 | 2.0 |
| Two, with `TCP_QUICKACK` cleared after each read | 1.5 | 2.0 |
| **One** | 1.0 | 1.5 |

The peer with the greater ID now sends on the other's connection. It chooses that only when the peer comes up, which starts a new session, so no frame overtakes another. Relayed links keep two connections.
The RPC layer's own pings, which one-way connections needed, are gone with that: an idle link has 4 messages a second in each direction instead of 8.

A probe is now omitted if the link has just carried a frame.

**Not changed.** A hedge still sends to both followers until the next tick. Sending only the late entries would save frames, and add 10 to 20 ms to each write during a follower's stall.

## The balancer and a load

| Rule | Copies in `Balancer.moves_no_replica_during_or_after_a_load...` |
|---|---|
| Averages over 5 minutes | Some: the test fails |
| A difference must show in both the present value and its average | 14. Both are sometimes high by chance |
| **From the source's recent minimum to the target's recent maximum** | 0 |

A tablet whose size fluctuates by a tenth thus widens the tolerance by a tenth, and a new leading master waits for minutes before it balances sizes. Counts and nearly full disks do not wait.

Swaps within one table even out what single moves cannot, because the count term outweighs a small table's bytes.

## Returning to few peers

Repair must spread a lost server's replicas, or it would overload their new hosts. Two rules undo that: a new server first takes the replicas on light links, and after 10 quiet minutes, consolidation moves such replicas while that raises the
sum of the squared weights of the links. `peer_consolidation_test.cc`, 30 servers and 1,500 tablets; mean and most peers:

| | Three racks | No racks |
|---|---|---|
| A server is lost and repaired, with 150 copies | 5.9, 11 | 9.0, 26 |
| Then consolidated | 5.9, 11 | 4.1, 5, for 283 copies |
| Or replaced, three times in a row | 4.0 to 4.1, 6, for about 155 copies each | 4.5 to 4.7, 9, for 245 to 314 |
| Six servers join, and consolidation follows | 7.7, then 7.5 | 9.3, then 5.6 |
| A skew moves 70 to 80 replicas, and ends | 7.5, then 4.1 | 8.1, then 4.0 |

Without the first rule, the third replacement in three racks left 6.7 and 17. Consolidating at once exceeded the tests' limits on the copies for added servers or racks by up to 15%.
Links with over an eighth of a server's tablets stay, so an upgrade does not rearrange the tables of width 10. **Growth does not restore a ring:** that would move most replicas.

Balancing may give a server 8 peers beyond the width. With 4, the write rates of 600 servers with skewed tables stayed 36% above their mean, with 8 they stay 20% above it, and with the former 20 peers 10%.

## Leaders within their capacity

One server led 119 tablets, and in the next run the last ones to answer often led 75 to 100. A server could not give away the groups that prefer it, and took a slow leader's whatever its other follower had.
A leader above its capacity now gives any group to a less loaded follower. A model of 60 servers with 50 leaders each, without timing; the most leaders of a server that is not slow, as the mean of 20 draws:

| Slow servers | 4 peers: before | **Now** | 6 peers: before | Now |
|---|---|---|---|---|
| 4 | 95 | 78 | 93 | 76 |
| 8 | 115 | 85 | 104 | 77 |
| 17 | 125 | 103 | 118 | 88 |

Its test found a cost of four peers: a third of five servers was rounded down to one, so two slow neighbors hid each other. It is now two.
With all changes, the experiment has 722 to 728 frames a second with 4 peers, of which 57 are pings, and p50s of 39, 39 and 27 ms. With 6 peers, it has 769 to 778 frames, and 42, 46 and 31 ms.

Evening out everything above 50 would give 65, 78 and 102, for many more transfers, each of which delays the batches in flight. With 17 slow servers, the mean is already 70.
Six peers spread the load better than four, which this comparison of widths did not know when it chose four. Neither the rule nor that choice was measured against its alternative on real machines.

## A saturated link

The failure timeout is now at least 32 typical round trips of the link, up to 4 s, which covers four retransmissions in a row. It stays below a second up to a round trip of 27 ms.
The peak round trip was rejected on paper: one pause would then delay the detection of a real failure for 5 s. No trace shows that retransmissions caused the failures on real machines.

## Which rules of the detector are redundant

Each rule for a slow server was switched off alone, in the impairment, takeover and failure scenarios with six servers.

| Rule | Scenarios that fail without it | |
|---|---|---|
| Recurring peaks | 5: packet loss and stutters | Kept |
| The frequency of pauses | 1: a server with ten times the stalls of the others, which fails when this and the next two rows are off | Kept |
| Three ticks of late threads | None, unless recurring peaks of threads are off too | **Deleted.** It protected the servers' admission queues, which are gone |
| Recurring peaks of the WAL | None | Kept: one loop covers all three resources, so omitting it would add a case |

**Wrong guess.** That the short window of the round trips had replaced the tables. It sees only delays that most frames have.

The simulator then found the opposite fault: on three idle servers with delays of 2 to 20 ms, five samples made the reference low by chance, and 530 leaderships moved in 30 minutes. With its mean of 5 s as a floor, none does.
