# Correcting cached aggregates from the undo log

[Views](aggregate-views.md) have replaced these corrections. Commit fdebf22f has them.

**Problem.** One write made a scan read its whole block again. In `dense`, the cache supplied half of the recent rows, and with scattered updates none
([query-capacity.md](query-capacity.md)). Between two dashboard queries only a few hundred of 830,000 rows change.

**Decision.** A scan retracts the old versions of the changed rows from an entry and adds the new ones. [scan-cache.md](../../docs/internals/scan-cache.md) has the rules.

## Measurements

`bench/dashboard_queries` runs one server's share of the writes and queries on one thread, and compares sampled answers with plain cursors.
The table has the mean CPU µs per scan, before and after, from single runs on a machine with a load average of 12 to 32. The scans without the cache, whose code is the same, were up to 25% faster in the second run.

| Scenario, queries/s | `status_board` | `all_time` | `late_by_hour` | `top_customers` | `depot_join` |
|---|---|---|---|---|---|
| `dense` without the cache | 1,052; 886 | 6,801; 5,475 | 2,144; 1,926 | 4,312; 2,891 | 2,539; 1,993 |
| `dense`, 100 | 723; 503 | 4,089; 581 | 1,454; 934 | 3,941; 3,044 | 1,239; 1,283 |
| `dense`, 4,000 | 600; **118** | 1,206; **181** | 1,293; **226** | 2,697; 1,603 | 610; 389 |
| `dense`, 4,000, scattered updates | 928; **101** | 5,473; **497** | 2,033; **199** | 3,596; 1,143 | 623; 450 |
| `wide`, 1,000 | 321; 350 | 412; 176 | 475; 513 | 633; 689 | 491; 518 |
| `wide`, 1,000, scattered updates | 302; 318 | 677; 244 | 480; 486 | 596; 627 | 482; 481 |
| `full`, 20 | 1,401; 1,172 | 3,641; 1,482 | 2,322; 1,872 | 7,690; 8,475 | 3,087; 3,317 |
| `full`, 600 | 1,273; 720 | 1,966; 987 | 2,064; 1,137 | 4,878; 3,340 | 1,878; 1,599 |
| `full`, 20, scattered updates | 11,403; **2,735** | 58,517; **13,018** | 19,982; **4,767** | 28,502; 23,130 | 4,417; 4,624 |

The two versions of `full` ran at the same time. `wide` gains nothing on recent rows: its window starts inside each tablet's last block, at another time in each query. [moving-bounds.md](moving-bounds.md) solves that.

## Options

| Option | Result |
|---|---|
| Maintain entries in the write path, as materialized views | Not built. Every write would pay for every cached plan on three replicas, and an entry would serve one timestamp |
| A changed row costs as much as 32 scanned rows | A wrong guess. It costs about 400 ns, for a cache miss per column and for parsing its undo record, against 1 to 4 ns. At 100 queries/s, `top_customers` took 5,030 µs against 3,253 without the cache. The limit now assumes 128 |
| Read a group of a distinct count again when it loses a row | `depot_join` took 4,504 µs at 100 queries/s, with a p99 of 20 ms: dropping a group lists all pairs of its bitmap. Discarding the entry takes 1,283 |
| Subtract floating-point sums | Rejected. The rounding error would accumulate, and a removed large value would erase the small ones |
| Build entries of recently changed blocks from a plan's second scan on | In `wide`, each constant of the window made a plan with a few scans: 38 MB of entries and no gain. They now start at the tenth scan |
| One encoded slice per value of an `IN` column, as before | A correction would rewrite each. The column is now a group key, and the merge filters the groups |
