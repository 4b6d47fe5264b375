# The latency of a dashboard query on one machine

**Problem.** In `dense`, `status_board` should have a p99 of 5 ms. Three alternating runs of 25 s on an idle 32-core AMD EPYC virtual machine gave 10.8 to 14.5 ms
for 0.2.0, and 10.1 to 11.4 ms with the scan cache (p50 5.8 to 6.2). Without writes the p50 was 3 ms. Under writes each server scans about 400,000 changed rows, and a
request waited 4.6 to 5.7 ms at p99 for its snapshot.

## Method

Separate runs differ by more than most changes gain. So a temporary build switched six settings by the wall clock, through all 64 combinations in windows of 150 ms, and each
request counted for the window in which it was due. Each row below thus compares two halves of one run, with the other settings mixed. There was one run of 77 s with the scan
cache and one of 39 s without. Settings that should not affect it moved the p50 by up to 0.15 ms, and a p99 rests on 5 to 10 samples.

`status_board` p50, p90 and p99 in ms:

| Change | Before | After | Before, no cache | After, no cache | Kept |
|---|---|---|---|---|---|
| Workers start at once | 5.85, 7.3, 9.1 | 4.39, 6.0, 8.2 | 6.55, 8.0, 10.1 | 4.47, 5.7, 7.3 | Yes |
| The snapshot precedes uncommitted entries | 5.41, 7.1, 9.0 | 4.98, 6.8, 8.8 | 5.72, 7.7, 10.0 | 5.47, 7.3, 9.3 | Yes |
| [Shared connections](shared-connections.md) | 5.11, 6.8, 8.8 | 5.27, 7.0, 9.0 | 5.54, 7.4, 9.5 | 5.65, 7.6, 10.4 | Yes, for new sessions |
| Prefetches spread over the kernels | 5.23, 7.0, 9.1 | 5.18, 7.0, 8.7 | 5.64, 7.5, 10.5 | 5.52, 7.5, 9.3 | No |
| Scheduler slices of 6 ms for scan and maintenance threads | 5.12, 6.8, 8.5 | 5.26, 7.1, 9.1 | 5.60, 7.4, 9.5 | 5.59, 7.6, 10.0 | No |
| Slices of 0.3 ms for event loops and the WAL | 5.17, 6.9, 9.1 | 5.22, 7.0, 8.7 | 5.61, 7.6, 9.5 | 5.56, 7.3, 10.1 | No |

**Workers.** The first worker used to run alone for 32 blocks to estimate the rest, and each further one needed [0.8 ms of work](scan-parallelism.md). That rule was tuned for CPU time
on a busy machine. A server whose scan threads are all idle now starts one worker per 100,000 unpruned, uncached rows. A busy one keeps the old rule. The added CPU time was not measured by itself.

**Snapshots.** The greatest clock lies above every write in progress, so a query waited for their syncs. A leader's last committed entry covers all that it has acknowledged, which reads of one server
already used. I expected this to remove the tail, and it gained only 0.2 to 0.7 ms at p99. The likely reason is that one server's commit still raises the snapshot above the other servers' parts of the same batch.
It needs every leader's answer, so with many servers it rarely applies.

**Prefetching.** The burst of prefetches for the next block was 13% of a long scan's samples. Commit 3befdb4 queued whole pages instead, and issued a share at each kernel call. `all_time` without the cache took 9.84 ms
with that and 9.78 ms without, so it was removed. That commit also skips the statistics of conjuncts that hold for a whole range, and prefetches the others; both remain. All three together changed the CPU time in
`bench/dashboard_queries`, alternating in one process on a loaded machine, by -8%, -4% and -18% for `all_time`, -17%, -17% and -24% for `customer_open`, and +14%, +18% and -3% for `top_customers`. The two that remain were not measured alone.

**Short slices** lowered the acknowledgement p99 from 8.1 to 7.1 ms, and from 8.9 to 7.6 ms. A separate run of `wide` lost 2 to 3 ms at p50 with them.

## What remains

With the kept changes and the spread prefetches, the first two intervals of 10 s in one run had a p50 of 4.2 and 4.1 ms, and a p99 of 7.7 and 6.9 ms. **The target is missed.** A point read takes 1.4 ms for six or eight wake-ups
of cold processes, and a query has at least twelve. Without the cache, scans took 3.5 ns per row, against a target of 2; no function has over 7% of their profile.

Ten cursors of 100,000 rows/s each then raised the p99 of all queries by 17%, from 12.3 to 14.4 ms. That of `status_board` alone rose to 10.0 to 12.7 ms, which is more than the allowed 25%.

## 0.2.0 (8f98286, "old") against bdf6a56 ("new")

`nyala bench --profile dense --duration 40` or `--profile wide --duration 60`, with
`--quiet-duration 3 --no-table-check --checked-answers 2 --long-scan-duration 30 --json`.
Every run passed its checks. **The new version has two runs only**.

| dense | old 1 | new 1 | old 2 | new 2 | old 3 |
|---|---|---|---|---|---|
| CPU-seconds lost to other tenants (dense + wide) | 97 | 283 | 32 | 170 | 151 |
| checked answers | 30 | 30 | 30 | 30 | 30 |
| load rows/s | 2184295 | 2419578 | 1996201 | 2352262 | 2304637 |
| write rows/s | 249994 | 249999 | 249950 | 249997 | 250000 |
| ack p50/p99/max | 3.31/10.3/45.5 | 3.09/7.96/27.7 | 4.61/11.4/37.8 | 3.45/9.02/28.8 | 3.75/10.8/43.1 |
| status_board | 6.39/11.2 | 4.18/8.08 | 7.48/12.4 | 4.85/9.50 | 7.00/11.9 |
| all_time | 9.90/17.0 | 5.81/9.76 | 11.3/19.3 | 6.59/10.0 | 10.7/21.4 |
| late_by_hour | 11.1/17.8 | 8.91/13.1 | 13.0/21.4 | 10.1/14.9 | 12.1/19.3 |
| top_customers | 10.6/15.9 | 7.93/12.7 | 11.3/19.4 | 8.64/12.8 | 10.9/19.4 |
| customer_open | 5.00/9.95 | 3.83/6.93 | 5.88/9.74 | 4.30/7.90 | 5.39/9.24 |
| depot_join | 11.6/17.1 | 9.36/13.0 | 13.1/19.1 | 10.0/15.5 | 12.3/22.9 |
| track | 1.24/3.67 | 1.48/3.64 | 1.59/4.77 | 1.70/4.01 | 1.44/4.89 |
| all | 6.63/15.8 | 4.37/11.5 | 7.63/17.7 | 5.09/13.7 | 7.16/17.3 |
| scan_ns_per_row (quiet) | 3.23 (3.05) | 5.93 (6.21) | 3.79 (3.77) | 6.39 (6.52) | 3.39 (3.23) |
| scan_cache_hit_rate | - | 0.537 | - | 0.521 | - |
| server cores; resident GB | 4.49; 25.5 | 4.16; 25.3 | 4.89; 25.5 | 4.63; 25.6 | 4.50; 25.5 |

| wide | old 1 | new 1 | old 2 | new 2 | old 3 |
|---|---|---|---|---|---|
| checked answers | 30 | 31 | 31 | 31 | 31 |
| load rows/s | 806864 | 862377 | 1071957 | 1470952 | 1435898 |
| write rows/s | 249939 | 249856 | 249948 | 249897 | 249875 |
| ack p50/p99/max | 26.2/534/889 | 65.6/1898/2714 | 16.5/148/316 | 28.7/74.5/176 | 36.4/306/563 |
| status_board | 23.1/498 | 62.0/1326 | 15.2/178 | 29.1/66.1 | 32.0/291 |
| all_time | 27.7/515 | 65.3/1297 | 20.3/202 | 30.3/72.0 | 36.2/250 |
| late_by_hour | 32.9/550 | 74.7/1390 | 23.6/145 | 39.0/88.5 | 41.3/469 |
| top_customers | 27.5/592 | 69.9/1228 | 18.8/92.7 | 33.6/74.0 | 36.3/326 |
| customer_open | 21.4/504 | 58.6/1410 | 13.5/116 | 27.8/65.5 | 30.7/349 |
| depot_join | 37.6/525 | 86.6/1391 | 27.6/160 | 49.1/98.5 | 45.2/304 |
| track | 2.58/48.3 | 9.84/437 | 1.63/11.3 | 4.32/22.5 | 3.07/22.6 |
| all | 23.3/499 | 59.1/1308 | 16.1/145 | 28.6/77.1 | 31.4/298 |
| scan_ns_per_row (quiet) | 6.58 (8.01) | 10.4 (20.3) | 6.29 (6.91) | 9.81 (22.1) | 6.69 (7.29) |
| scan_cache_hit_rate | - | 0.236 | - | 0.241 | - |
| server cores; resident GB | 19.6; 48.0 | 19.5; 35.7 | 18.5; 47.6 | 18.9; 35.8 | 18.8; 48.5 |

## Baseline (4c5fa27) against 4605d06

`nyala bench --profile dense --duration 15 --quiet-duration 3 --connections 20 --no-table-check --json`. All six runs passed.

| Runs 1, 2, 3 | Baseline | 4605d06 |
|---|---|---|
| CPU-seconds lost to other tenants | 8.7, 6.6, 1.8 | 5.4, 1.8, 37.4 (includes two runs at the highest write rate) |
| checked answers | 248 each | 36 each |
| load rows/s | 904984, 1113707, 1043767 | 2255385, 2325741, 2371606 |
| write rows/s | 249978, 250000, 250000 | 250000 each |
| ack p50/p99/max | 4.18/19.7/51.4, 3.77/14.7/45.0, 3.57/12.7/40.9 | 3.43/9.96/33.9, 3.03/8.75/29.8, 3.25/8.60/26.8 |
| status_board | 9.79/38.7, 9.92/29.6, 8.84/28.2 | 4.75/11.7, 4.07/7.23, 4.50/9.60 |
| all_time | 28.2/46.4, 29.4/69.7, 26.6/41.5 | 6.70/12.2, 5.97/9.45, 6.21/12.5 |
| late_by_hour | 15.4/30.1, 15.3/28.6, 14.0/25.8 | 10.5/14.8, 9.35/14.7, 9.95/13.3 |
| top_customers | 37.0/73.2, 22.0/31.1, 21.3/28.2 | 8.71/14.2, 8.01/14.9, 7.94/11.6 |
| customer_open | 6.64/38.7, 6.24/33.2, 5.80/19.8 | 4.19/9.44, 3.85/9.40, 3.98/7.24 |
| depot_join | 15.6/34.6, 12.9/29.0, 11.9/24.6 | 9.88/18.5, 8.90/19.9, 9.48/14.3 |
| track | 2.24/10.4, 1.93/7.81, 1.74/8.46 | 1.70/4.24, 1.53/4.16, 1.56/3.45 |
| all | 9.91/50.7, 9.91/54.3, 8.84/33.9 | 4.90/13.6, 4.24/12.0, 4.57/12.6 |
| scan_ns_per_row | 14.5, 14.0, 13.5 | 6.60, 5.86, 6.23 |
| scan_cache_hit_rate | - | 0.543, 0.515, 0.536 |
| server cores | 12.2, 11.5, 11.1 | 4.50, 4.12, 4.28 |
| resident GB | 40.5, 40.6, 41.1 | 24.2, 24.1, 24.0 |
