# 600 servers and 30,000 tablets

**Problem.** With 0.4.0, 200 idle servers saturated 12 cores. The timestamp tablet has since replaced the leases that called every server, but nothing had
counted what still grows with the cluster.

**Method.** The simulator counts each process's frames, bytes, syncs and connections, and the real CPU time of its tasks. Each server has 150 replicas, in three racks.

```sh
build/release/tests/scenario/master/master_cluster_test --gtest_also_run_disabled_tests --gtest_filter='*ScaleReportTest*/600'
```

Counts are exact. CPU times are single runs that did not alternate, with one to four runnable threads per core, and omit the kernel and TLS. 600 processes share one core's
caches, which probably inflates their times. CPU time does not advance virtual time, so no latency here includes it.

## Tablet servers

| Per idle server | 60 servers | 600 servers |
|---|---|---|
| Frames sent per second | 51 | 50 |
| Bytes sent, received per second | 5,376, 5,068 | 5,324, 5,841 |
| Tasks per second | 82 | 81 |
| Connections | 16.5 | 16.0 |
| Memory, with its simulated disk | 4.7 MiB | 4.2 MiB |
| CPU ms per second | 1.0 | 1.6 |

They were left unchanged. The additional bytes name the 25 timestamp proxies, and all servers twice a minute. That list is now sent only when it changes.
A server that runs a distributed query requested the whole cluster status for its addresses, so 600 of them would have taken the leading master about a minute. It now requests the addresses alone.
Real processes with 30 replicas each, in one run of 8 s on the same busy machine, agree. Both clusters then took a write and counted its rows.

| Per idle tablet server | 20 servers | 100 servers |
|---|---|---|
| CPU ms per second | 5.5 | 6.5 |
| Sockets | 29 | 26 |
| Anonymous memory | 5.8 MiB | 5.7 MiB |

## Masters

| CPU ms of the three masters | 60 servers, before | 600, before | 600, step 1 | 600, step 2 | Change in step 1 |
|---|---|---|---|---|---|
| 10 idle seconds | 116 | 2,018 | 315 | 233 | Skipped passes. The one in every 30 s is not included |
| 30 changes of a table with 4 to 8 tablets | 112 | 1,535 | 753 | 198 | The same, and an index of dropped tablets |
| The longest task during those | 11 | 200 | 5 | 1.4 | The same |
| 10 polls of a gateway | 25 | 617 | 55 | 38 | Reused sums |
| Routes of all tablets (3.3 MB) | 7 | 176 | 93 | 82 | Hash indexes |
| One cluster status | 7 | 108 | 106 | 89 | |
| A failover and 3 changes | 45 | 2,410 | 2,605 | 610 | |
| 10 s with the repair of one server | 808 | 4,383 | 3,755 | 2,302 | |
| 15 s after adding a tenth more servers | 3,337 | 9,222 | 7,882 | 6,354 | |

Each gateway polls twice a second, so eight of them would have saturated the leading master. Step 2 spaces the passes over changed tables by the number of servers,
and hashes their labels. It concerns the changes and the failover. The other rows also fell by 10% to 40%, probably because the machine was less busy.

| Option | Outcome |
|---|---|
| Skip the pass while the servers and the reported tablets are settled | Chosen at first. One function still decides everything, and a missed trigger costs at most 30 s |
| Keep the servers' loads incrementally, and reconcile only changed tablets | [Built later](#incremental-passes), and replaces the skipping |

**Wrong guesses.**

- That a pass takes 40 ms, as the model without heartbeats had shown. With the health counts and cold caches it took 190 ms.
- That tree lookups, which led the profile, were most of a pass. With hash indexes the longest pass of a repair went from 251 to 240 ms.
- That listing the retired IDs once per server explained the failover. Caching them gained nothing there. Step 2 did: each full report could start a pass over all servers.

## Incremental passes

Skipping did not help while anything was repaired, split or moved. Every pass now examines only changed and unsettled tablets, and one more per millisecond.
The feared cost, updating the counts in every catalog change, was not needed: an index remembers what each tablet has added to its servers, and the pass replaces that.
Unhealthy tablets stay selected, so the health counts need no state.

One run of each with 600 servers, not alternated, with two to three runnable threads per core:

| CPU ms of the three masters, and their longest task | Before | After |
|---|---|---|
| 10 idle seconds. "Before" omits the full pass of every 30 s | 277, 3 | 362, 18 |
| 30 changes of a small table | 282, 3 | 314, 9 |
| A failover and 3 changes | 978, 98 | 590, 182 |
| 10 s with the repair of one server, which include the end of the failover | 4,406, 286 | 1,141, 215 |
| 15 s after adding a tenth more servers | 10,636, 442 | 6,673, 83 |
| Replicas of the emptiest new server by then | 23 | 42 |

## Writes

One client sends batches of 1,000 rows. Nothing was changed here.

| Per batch | 60 servers | 600 servers |
|---|---|---|
| At 4,167 rows/s per server: frames, syncs | 265, 86 | 1,130, 219 |
| At ten times that rate | 131, 24 | 131, 23 |

A batch reaches most servers, so its cost falls only as far as concurrent batches share frames and syncs. Several clients would share fewer requests.
After one of three racks lost power, at 10 batches a second, the slowest batch took 860 ms on 60 servers and 967 ms on 600. Peak load was not tested.

For comparison, the leading master of 3,000 idle tablets uses 0.02 cores.

## Budget for 100 billion rows

| Figure | Value | Basis |
|---|---|---|
| Disk | 21 TB; 35 GB per server; 233 MB per replica | Extrapolated from [70 bytes per row](../results/scaling.md) |
| Idle masters | 0.04 cores | Simulated, with empty tablets |
| 2.5 million rows/s, per server | 3,300 frames and 890 syncs a second; 0.22 cores | Simulated for 0.25 s, with inserts of one column |
| The same, in the clients | 15 cores | The same |
| Load | 42 minutes | Extrapolated linearly from 4.0 million rows/s on 60 machines, which is optimistic |
| Repair of one server | 140 s after the grace period | Extrapolated from 10.7 GB in 43 s |
| A count of nearly empty tablets | 11 ms in the client, 0.8 ms per server | Simulated. One client thread thus starts at most 90 such queries a second |

## Next steps

No expected failure shows these limits. The master's overload is real CPU time, which virtual time omits, and the pace of balancing is only a speed.

- Balancing is still slower on 600 servers than on 60, where the emptiest new server had 60 replicas. One search plans at most 64 moves.
- A pass still tests each tablet of a changed table for its selection, and copies each server's list of tablets. While a rack is down, every tablet is unhealthy and so is examined.
- The cluster status examines every tablet: 120 to 150 ms.
- Gateways fetch each table's whole routes every 5 s, and sample its statistics by hashing every key.
