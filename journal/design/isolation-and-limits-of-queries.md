# Isolation, memory and early ends of distributed queries

All figures are from three servers pinned to 6 of 32 cores, on a machine with a load of 20 to 120 that also used those cores. "Before" is fdebf22f.

## Isolation

Five sessions sent 100 cached aggregations a second over 3 million rows, without writes. Four sessions ran heavy joins, groups and windows in alternate
periods of 2 s. A task ran its first 50 ms in the short-scan pool, which is most of most tasks, and fetches bypassed the limit on long-scan threads.
A task now moves after 2 ms, and fetches count. The two were measured only together. Each p99 is of about 500 queries, in two runs:

| Variant | p99 alone, ms | p99 beside | Ratio of p50 | Heavy query, ms |
|---|---|---|---|---|
| Before | 9.9; 11.1 | 33; 111 | 2.2; 3.7 | 280; 415 |
| Chosen | 9.8; 7.7 | 15; 39 | 1.3; 1.6 | 326; 382 |
| Also `sched_yield` between long tasks | 9.2; 8.2 | 19; 24 | 1.2; 1.6 | 351; 399 |
| Also `SCHED_BATCH` | 8.5; 6.9 | 21; 26 | 1.4; 1.4 | 370; 315 |
| The same with a slice of 20 ms | 9.4; 8.3 | 35; 23 | 1.6; 1.4 | 360; 313 |
| The same with a slice of 0.3 ms | 9.8; 8.6 | 26; 23 | 1.1; 1.2 | 363; 271 |
| Also `SCHED_IDLE` | 7.2; 7.9 | 28; 19 | 1.6; 1.1 | 478; 382 |

No policy of the kernel was better beyond the noise. The target of twice the p99 was met in one run of two, and needs an idle machine.

## Memory

With a limit of 1 GiB, the heap stayed within about 60 MiB above the accounts. The resident size was 140 to 320 MiB above the heap, presumably in the allocators.
The review of the tasks' reservations found three defects instead:

- The workers of each phase made new reservations, which lasted until the task ended.
- A task had one worker per 4 MiB whatever its blocks' size, so a grouping of 200 MB of keys fell back after 1.7 s. It now takes 0.5 s on the server.
- A step could copy 16 blocks before the server learned its size.

One run each then peaked at 0.89 and 0.87 of the limit, of which the load alone reached 0.84.

## Plans

- `EXISTS` gets a `LIMIT 1`, a stage ends at its limit, and a subtree is not distributed if a limit above it needs under 1/16 of its cost.
- A fallback gets its nested queries when it first runs. Adding them in planning would have translated each level again for every statement.
- The threshold grows above 16 servers. That number is an estimate from about 0.1 ms per server and stage, and was not measured.
- The analyst's `gap_fill` took 32 times DuckDB's time, because a loop over `generate_series` counted as no rows. With that fixed and the bounds
  of its inequalities, its CPU time fell from 1,420, 1,348 and 1,531 ms to 8, 8 and 7.
- At a load of about 27, the analyst's queries on 3 million shipments went from 0.70 to 0.53 of DuckDB's time, at worst 2.2 (`json_filter`).
  ClickBench's queries on 3 million generated rows took 0.76 before these changes, at worst 2.7. A higher load favors Nyala, which gave 0.20 and 0.38 at a load of 120.

## Wrong guesses

- Counting eight values of a `DISTINCT` aggregate as one received row (07fb0560). Distribution made ClickBench's q08 3.7 times as fast, but the sample
  underestimated its values. The rule instead distributed `depot_join`, which then took 104 to 247 ms instead of 4 to 10. So the old patterns stay too.
