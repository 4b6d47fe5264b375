# Copyset placement

**Problem.** With 3,000 tablets on 60 servers, a Raft entry often holds one row, so the cost is the number of
messages and syncs. A prototype of the write path without an engine used 19 cores when each server replicated to 58
others, and 10.5 with 8. Random placement gives 58. Narrow placement has fewer sources for repair.

**Options.** Greedy placement with a cap on peers was rejected on paper: the last tablets must break either the cap or
the balance. Random permutations cut into triples need a server count that divides by 3, and change completely when
a server joins. A ring has neither problem. Rotating one pattern of distances through every position gives each
server exactly the same load, and a new server disturbs only its neighbors. Tablets that do not fill a round are
placed greedily within the same distance.

**Width.** `bench/experiments/copyset_width.cc`, 60 modelled servers and 3,000 tablets; one server dies:

| Width | Followers per leader | Three-server failures that lose a tablet | Copies read from the busiest source, of 150 | Peers after repair, mean and maximum |
|---|---|---|---|---|
| 4 | 2 | 0.18% | 75 | 6.8, 35 |
| 10 | 3 | 0.35% | 33 | 12.1, 23 |
| 20 | 6 | 0.88% | 51 | 20.4, 28 |
| 58 | 15 | 2.45% | 46 | 57.0, 58 |

Real processes: `nyala bench --profile wide` with 20 servers, 1,000 tablets, 80,000 rows/s and no queries. The widths
alternated, 15 s each, on a 32-core machine at a load average of 60 to 95:

| Width | Tablet server cores, three runs |
|---|---|
| 4 | 2.69, 3.07, 2.86 |
| 10 | 2.97, 2.88, 2.92 |
| 20 (all 19 others) | 3.67, 3.28, 2.92 |

The acknowledgement p99 ranged from 37 to 690 ms with no relation to the width, so it measured the machine.

Separate machines: 15 servers of 4 cores, 750 tablets, 62,500 rows/s in batches of 250 and 20 queries/s, which is `full`'s
load per server. The widths alternated, 20 s each, on version 0.1.0. The repair is that of
[docs/scaling.md](../results/scaling.md#repair), with copies from the less busy voter, and each width on its own machines.

| Width | Tablet server cores | Frames/s | Acknowledgement p50, ms | p99, ms | Sources | Repair of 10.1 GB |
|---|---|---|---|---|---|---|
| 4 | 6.09, 6.41, 6.21 | 10,700 | 10, 17, 12 | 18, 51, 22 | 4 | 89, 95 and 101 s; the last two are extrapolated from 90 s |
| 10 | 6.56, 6.40, 6.71 | 13,500 | 12, 16, 13 | 28, 39, 21 | 10 | 51, 55 and 60 s |
| 14 (all others) | 6.57, 6.59, 6.58 | 16,400 | 12, 14, 12 | 22, 63, 21 | | Not measured |

[The default is now 4](few-peers.md). At first, width 10 was chosen: it costs 5% more CPU than 4 and no measurable latency, and repairs 1.7 times as fast.

**Wrong guesses.**

- That a wider copyset always repairs faster. It did with the first patterns, such as (0, 1, 5) and (0, 2, 3): the
  busiest leader had 50, 25, 13 and 5 of the copies at the four widths. Then replication began to send urgent frames to
  one follower only, which pays most if all tablets of a leader share that follower (33,000 to 20,000 frames/s on 20
  hosts). With the patterns (0, 1, d), a third of a server's tablets involve one neighbor at any width. While copies
  came from a fixed voter, that neighbor sent 23% of a repair and set its time. It now sends about 13%.
- That preferring tablets with no new peer keeps a new server's copyset narrow. A 61st server got 58 peers, because the
  balancer walked around the ring and took two replicas from everyone. Letting sources fall 4% below the mean changed
  nothing by itself (59). Also preferring sources that are peers already gave 18.
- That this slack is free. When 6 servers joined, the drained sources were refilled from the others: 1,210 copies
  instead of about 900. It now applies only while no server is more than 4% above the mean: 936 copies.
- That one mean is enough. With racks of 6, 2 and 2 servers, a server of the large rack stayed at 12 replicas instead of 20,
  since the small racks raise the mean. Each rack is now balanced against its own mean too.

Balancing does not restore the ring. After 60 servers grow by 1, 6 and 60, they have 10.4, 15.5 and 6.1 peers on average.
