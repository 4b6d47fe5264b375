# Twelve machines

Two questions remain after the runs on one machine.

1. Does a large distributed join get faster with more machines? On one machine, more servers share the same cores and have no network between them.
2. How many dashboard and portal queries per second does a server of production's size complete? Every query reaches every server, so this bounds `full`.
   A server of `full` has 150 replicas and 11 GB, which one machine's disk holds for only three servers, all with the same tablets.

Twelve tablet servers are the fewest that answer the first. With a fifth of the rows, tablets and writes of `full`, they also answer the second.

**Setup.** Twelve virtual machines of 4 cores with `--memory-limit 12GiB`, and three of 8 cores for the masters, two gateways and the benchmark. TLS, a tunnelled network
with round trips of 3 to 10 ms under load, and 2% to 14% of a server's CPU time lost to other tenants. Each figure is from one run.

## The join

At bcb8da61, 90 million rows were joined to 30 million on a column that is not their hash key, without the scan cache. The nine further servers joined the running cluster, and it was balanced 30 s later.

| Servers | First run, ms | Five more runs, ms | Median |
|---|---|---|---|
| 3 | 1,829 | 1,793, 1,697, 1,903, 1,555, 1,763 | 1,763 |
| 12 | 1,613 | 989, 800, 858, 881, 727 | 858 |

That is 2.05 times as fast, and **the target is 3**. Every answer was right. Three servers broadcast 211 MB, and twelve repartition 663 MB. Their join stage took 683 ms
for 94 ms of CPU time per core. It probably waits for the network, whose bandwidth was not measured. A task also fetches all of its input before it starts.

## The main job

    nyala bench --profile full --rows 600000000 --tablets 600 --active-rows 3600000 --write-rate 50000 --phase run
        --checked-answers 1 --no-table-check --quiet-duration 0 --long-scans 0 --masters HOSTS --dsn DSN [FLAGS]

The table had the two indexes of the portal, and loaded at 1.26 million rows/s. Between the runs, the inserted rows were deleted, the deleted ones were restored from a change scan,
and the active ones were loaded again. The first and third run had a history window of 15 minutes for that. No checked answer was wrong.

| Commit | Offered queries/s; seconds | Completed per second | `status_board` p50/p99, ms | Write p50/p99, ms |
|---|---|---|---|---|
| bcb8da61 | 1,000; 40 | 87 at first, 264 after 30 s, then up to 1,880; 570 in all | 28,136/35,473 | 31/99 |
| bcb8da61 | 250; 40 | 190 for 10 s, then all | 29/5,035 | 20/53 |
| 98dbc3a3, just restarted | 1,000; 80 | Under 200 for 50 s, then between 139 and 2,637; 530 in all | 52,557/77,447 | 32/112 |
| 98dbc3a3 | `portal` 4,000; 45 | About 140. It rejected 95%, so the run failed | All: 2,007/19,985 | 21/66 |
| 98dbc3a3 | `portal` 2,000; 30 | About 160, by the servers' counters. Stopped after 150 s, unchecked | | |

**Neither 1,000 dashboard queries nor the portal's rate is sustained.** A server whose tablets stay the same needs 0.7 to 0.9 ms of scan CPU time per dashboard query, which would allow
over 3,000 a second. But [reads and leaderships keep moving](../bugs/fixed/queries/moving-reads-discard-views.md), and every query waits for the server that is building its views again.

## After the fix of the server conditions

A third question: do the leaderships now stay, and what limits a server of production's size then? On one busy machine, pinned servers are truly slow, and their rows fit in the page cache.
The setup was the same. Single servers lost up to 60% of their CPU time to other tenants. Three processes loaded a third of the rows each, at the same time. No checked answer was wrong.

| Build | Offered queries/s; seconds | Completed per second | Scan CPU time per query and server | p50/p99, ms | Write p50/p99, ms |
|---|---|---|---|---|---|
| 07c27c16 | 1,000; 45 | 55 during the writes, and up to 1,400 after them | 40 ms | 64,583/79,268 | 23/100 |
| The changes of ef9a6fcb, just restarted | 1,000; 60 | About 100 for 15 s, and all from 25 s on | 0.6 ms | 7,324/12,813 | 30/110 |
| Also a copy that grows outside its mutex, just restarted | `portal` 2,000 on 400 connections; 60 | Under 110 for 20 s, then 260 to 3,700. It rejected 37%, so the run failed | 0.5 ms | 1,805/9,756 | 29/93 |

The latencies are those of `status_board`, and of all queries for the portal. From 25 s on, the p50 of the second run was 42 to 172 ms per 5 s. Some of its 100 connections never caught up.

The leaderships stayed, apart from those of servers that had lost half of their CPU time. So the moves were only part of the cause, and we had guessed the rest wrongly as disk reads.
The parallel load had mixed the times across blocks, and a view refused to follow a bound that 4 million rows overlapped. The portal's rate still falls whenever a server takes over another's reads.
