# Joins and many groups on the servers

**Problem.** One client thread merged every group, a join of two large tables sent one side through the gateway, and a lookup table
cost 1.3 µs per row. On an idle 32-core machine with 5 million shipments, `latest_event` took 4,988 ms against DuckDB's 242,
`many_groups` 1,211 against 78, and `revenue_by_segment` 516 against 60.

## An embedded engine, or `src/exec`

[`bench/experiments/embedded_engines.py`](../bench/experiments/embedded_engines.py) gives DuckDB and Acero the work of one tablet: 1 million
parents, 2 million children and a dimension of 350,000 rows, as Arrow arrays, on one thread. A first run, before any of this was written,
gave DuckDB 100 to 250 ns per probed or grouped row, where `src/exec` grouped a million keys at 33 to 50. That decided it. The table has three
later runs, alternating with the same SQL in Nyala, on a shared machine with a load average of 30 to 45. Nyala's figure is the CPU time of all
processes, with storage, partitioning and messages; the others' has none of those.

| CPU ms | DuckDB | Acero | Nyala |
|---|---|---|---|
| Parents joined to children | 412, 423, 390 | 2,876, 3,472, 3,079 | 65, 55, 66 |
| Parents joined to the dimension | 167, 142, 176 | 1,520, 1,785, 1,529 | 50, 45, 63 |
| The last child of each parent | 387, 542, 496 | 190, 354, 226 | 175, 133, 195 |
| The top 20 of a million groups | 157, 228, 171 | 230, 285, 260 | 130, 69, 99 |

Acero's joins carry dictionary columns and were not tuned, and it has no window functions: its third row is a sort and a `last`. DuckDB would
be faster on its own storage, which a tablet cannot use. Either engine would also need its own threads and memory, outside the simulator and the
memory limit, and a second proof that its expressions are PostgreSQL's.

## Options

| Question | Options | Choice |
|---|---|---|
| What is exchanged | Each worker's hash table, split by hash; or rows | Rows. Joins and `DISTINCT ON` need them anyway, no accumulator has to learn to split, and a partition's table fits in the cache. A server then aggregates its own partitions if a sample says that it pays. |
| Push or pull | Streams to the consumers; or retained outputs | Retained. The ordinary fan-out, with its retries and hedges, then decides which output counts for a tablet. The cost is that no transfer overlaps the scan. |
| When | The planner's estimate; or a threshold at run time | Run time. PostgreSQL estimates `date_trunc` of a timestamp as unique, so an estimate would send the main job's queries to an exchange. |
| Too little memory | Spill files; or passes over a part of the partitions | Passes. The table is already on disk by column, and files would need checksums, cleanup and a rule for full disks. N passes cost N scans. |
| Tablets of two tables | Place them together; or fetch the partner's rows | Fetch. Placement would have to hold through repair and balancing, and a slow server's tablets could go nowhere else. |
| A lost output | Repeat its tablets; or all stages | All stages, for simplicity. |

Only the chosen option of each row was built.

## Gains

The schema has 5 million shipments, 10 million events and 350,000 customers on 3 servers of one machine, whose load average was 45 to 110. So
the table has the CPU time of all processes, which that load inflates by an unknown factor. "Before" is one run, "after" the median of five,
and they did not alternate. The answers are identical.

| Query | Mechanism | Before, CPU ms | After |
|---|---|---|---|
| `revenue_by_segment` | The build side sent by column, between servers | 1,962 | 173 to 350 |
| `filtered_join` | The same | 1,368 | 140 to 358 |
| All events joined to shipments | A join by bucket | 10,434 | 339 to 489 |
| `recent_events` | The same, and blocks skipped by the range of the keys | 566 | 21 to 154 |
| `not_picked_up` | The probe side's keys filter the build side | 180 | 13 to 121 |
| `above_customer_average` | A join instead of a subquery, with that filter below the aggregation | 515 | 241 to 764 |
| `latest_event` | First rows, by bucket | 8,891 | 1,073 to 1,303 |
| `many_groups` | Groups by hash | 4,562 | 711 to 787 |
| A distinct count of 5 million texts | Values by hash | 5,970 | 635 to 779 |
| The top 10 of 5 million groups by partition key | Groups by bucket | 447 | **982 to 1,434** |

The ranges are over three to five such medians. Some ran just after a restart.

## 50 million rows per server

Two servers with 4 threads each had 100 million rows of 8 columns in 100 tablets, without replication or writes. The machine's load average was
100, and the network was its loopback. Long scans get half of a server's threads. These are medians of three runs.

| Query | Seconds | CPU seconds per server | Stage output per server |
|---|---|---|---|
| A percentile of 4 groups, in three ordinary scans | 1.2 | 1.3 | |
| The latest row of 90,000 trucks, in two ordinary scans | 2.1 | 2.3 | |
| The top 20 of 12 million groups | 3.3 | 3.9 | 92 MB |
| A distinct count of unique 16-byte codes | 4.7 | 8.0 | 334 MB |

The sizes are from an earlier run with 128 partitions instead of 1,024, in which the last two took 4.5 and 8.3 CPU seconds.
Lookup results of 8 bytes instead of 16 then took the latest row per truck from 2.2 to 1.6 CPU seconds per server, in runs that did not alternate.
Prefetching 1 KiB of the next chunks gained nothing for the top 20, 4.1 against 4.2, and was dropped.
Packing texts halved the output of 5 million codes, from 79 to 36 MB, and was about a quarter of the profile. So it starts only after 8 MiB per thread.

With 256 MiB per server and 5 million shipments, `latest_event` and the distinct count took 9 stages and about 1 s, and the join of all events 3.3 s.
During a loop of those last two, the slowest query took 1.2 s when a server was paused, and 0.8 s when one was killed. All 130 answers were right.

## What lost or went wrong

- The last row of that table costs more CPU time than before. Its keys are consecutive, so each worker had a dense array, which
  partitioning by hash destroys. Key ranges as the partitions of a bucket would keep it, and were not built.
- The first threshold ignored the form of the index. A top 10 of 350,000 skewed customers went from 68 to 344 CPU ms, so dense groups now get four times the threshold.
- The client released an output only on the servers whose response it had used. After one server ran out of memory, the others kept theirs
  for 15 s, and every further pass failed too. The test of passes found it.
- Passes by bucket cannot shrink the hash table of one bucket, so with 256 MiB the join of all events fell back to the gateway and took 15 s. It now changes to hash partitions.
- Exchanging all rows for the latest row per truck, below an aggregate, took 8.1 CPU seconds against 4.1 for the two scans. Those stay from 256 rows per group.
- With cheap distributed joins, the planner's second form grouped 5 million rows into 5 million groups before a join: 1,244 CPU ms against 533. It won
  only because it estimated 40,000 result groups where the first form estimated 5 million. The forms are now compared without those.
- The plan with a correlated aggregate cost 820 by the planner's estimate, and took 200 ms. So costs do not decide whether it becomes a join: the outer rows do.
