# The speed of 0.5.0 against 0.4.0

09d3b3f (0.4.0) alternated three times with each of five commits of 0.5.0, on an otherwise idle virtual machine with 32 AMD EPYC cores. The latest is [71bc6fa4](#71bc6fa4).
a2c64deb is 31 commits after 86c60e91. Both precede the [fix of an estimate](../design/time-bucket-estimates.md), which [0f0d1146](#0f0d1146) has. Before that fix:

- **`wide` is slower than in 0.4.0.** In the two pairs without host contention, the p50 of `status_board` is 1.5 to 1.6 times as high, that of a write
  1.7 times, and that of `track` 3.2 to 3.7 times. The p99 of all queries is 2.7 to 3.4 times as high, and the servers use 16% to 19% more CPU.
- **At 1,000 queries/s, `dense` has a higher tail latency than in 0.4.0**, in all three pairs. The median p99 of `status_board` is 89 ms against 18.
- At 100 queries/s, `dense` has about the same latencies. With SQL writers, the p50 of `status_board` is 17% lower and that of a write 12% higher, for 21% more CPU.
- Neither version sustains 2,000 queries/s. At that rate 0.5.0 has the smaller backlog, but the p50 of its writes is twice as high.
- In one run each, queries waited for seconds in `portal` at 5,000 queries/s, and in `cold` at its default rates.

The estimate explains the first two. The other causes are unknown.

    nyala bench --json --duration 20 --quiet-duration 3 --checked-answers 2 --profile dense --memory-limit 8GiB [FLAGS]
    nyala bench --json --duration 20 --quiet-duration 3 --checked-answers 2 --profile wide

Every run passed its checks, so none had a wrong answer or a failed or rejected query. Latencies are p50/p99 in ms, from the time when a request was due.
Cores are those of all tablet servers together.

## 86c60e91

All runs wrote about 250,000 rows/s. **The third pair ran on a contended host:** its CPUs waited for 1,229 and 1,493 s, against 69 to 224 s in the other pairs.

| Profile | Commit | Pair | Write batch | `status_board` | `track` | All queries | Cores | Scan cores |
|---|---|---|---|---|---|---|---|---|
| `dense` | 09d3b3f | 1 | 3.4/10.4 | 5.5/13.2 | 1.5/4.4 | 5.7/15.3 | 3.85 | 1.27 |
| | | 2 | 5.2/17.1 | 7.0/18.9 | 1.9/7.2 | 7.5/22.1 | 4.27 | 1.62 |
| | | 3 | 4.4/12.6 | 6.7/16.4 | 1.9/5.2 | 6.9/18.3 | 4.27 | 1.57 |
| | 86c60e91 | 1 | 3.6/10.2 | 5.7/10.1 | 1.8/4.4 | 5.6/21.0 | 4.47 | 1.94 |
| | | 2 | 3.5/9.5 | 5.5/11.2 | 1.8/4.2 | 5.4/19.9 | 4.39 | 1.89 |
| | | 3 | 5.6/17.2 | 8.2/22.3 | 2.8/10.3 | 8.0/23.8 | 4.97 | 1.89 |
| `wide` | 09d3b3f | 1 | 27.3/73.0 | 28.4/65.2 | 3.6/24.2 | 28.1/66.6 | 20.3 | 5.34 |
| | | 2 | 22.6/85.9 | 23.5/95.3 | 2.8/15.0 | 22.9/78.8 | 19.7 | 5.36 |
| | | 3 | 99.7/285.3 | 94.1/212.1 | 14.4/80.9 | 86.9/216.5 | 21.1 | 6.36 |
| | 86c60e91 | 1 | 47.5/117.2 | 44.3/90.6 | 11.5/47.6 | 42.9/229.4 | 23.6 | 6.00 |
| | | 2 | 37.3/96.4 | 35.4/80.6 | 10.3/43.0 | 34.2/210.9 | 23.5 | 5.91 |
| | | 3 | 298.3/833.8 | 337.8/1,138.5 | 88.2/526.0 | 309.3/1,339.4 | 22.5 | 7.74 |

`dense` with `--query-rate`. The query latencies are the backlog of the open loop. CPU figures were not kept for 4,000 queries/s.

| Queries/s | Commit | Pair | Write batch | `status_board` | Cores | Scan cores |
|---|---|---|---|---|---|---|
| 2,000 | 09d3b3f | 1 | 6.9/116.9 | 14,955/17,385 | 15.1 | 11.7 |
| | | 2 | 5.8/31.8 | 12,391/14,668 | 14.9 | 11.6 |
| | | 3 | 13.4/58.6 | 18,535/22,041 | 12.1 | 8.5 |
| | 86c60e91 | 1 | 16.3/63.3 | 4,263/9,023 | 19.7 | 15.4 |
| | | 2 | 11.3/32.2 | 8,231/10,716 | 20.9 | 16.2 |
| | | 3 | 28.9/83.0 | 12,191/16,457 | 16.8 | 12.5 |
| 4,000 | 09d3b3f | 1 | 6.5/37.7 | 19,412/27,839 | | |
| | | 2 | 5.2/27.3 | 20,801/26,499 | | |
| | | 3 | 10.8/75.6 | 25,463/41,196 | | |
| | 86c60e91 | 1 | 15.2/36.9 | 16,519/29,337 | | |
| | | 2 | 16.0/38.6 | 17,548/29,227 | | |
| | | 3 | 26.5/88.5 | 28,026/49,266 | | |

## a2c64deb

The CPUs waited for their host for 2 to 9 s per commit and pair. Each run of `dense` completed all its queries: 2,000 with `--via sql`, and 20,000 with `--query-rate 1000`.
The benchmark does not compute the write amplification of SQL writers.

| Flags | Commit | Pair | Rows/s | Write batch | `status_board` | `track` | `customer_open` | All queries | Cores | Scan cores | File write amplification |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `--via sql` | 09d3b3f | 1 | 249,572 | 32.17/57.67 | 11.19/23.00 | 4.59/11.95 | 10.50/19.38 | 11.41/23.72 | 5.92 | 1.40 | |
| | | 2 | 249,574 | 30.10/51.98 | 10.78/23.18 | 4.25/11.00 | 10.26/18.28 | 11.13/22.54 | 5.80 | 1.47 | |
| | | 3 | 249,599 | 32.91/52.60 | 11.70/20.64 | 4.81/10.29 | 10.81/17.04 | 11.85/22.93 | 5.92 | 1.52 | |
| | a2c64deb | 1 | 249,565 | 35.95/55.65 | 9.32/18.64 | 5.01/10.19 | 7.96/13.69 | 9.09/26.63 | 7.16 | 2.02 | |
| | | 2 | 249,620 | 34.03/53.10 | 8.61/19.13 | 4.72/10.94 | 7.30/12.85 | 8.42/26.33 | 6.70 | 1.83 | |
| | | 3 | 249,591 | 36.01/55.22 | 9.27/18.23 | 5.10/11.67 | 7.91/15.24 | 9.12/26.31 | 7.22 | 2.07 | |
| `--query-rate 1000` | 09d3b3f | 1 | 249,966 | 5.92/13.43 | 7.97/18.04 | 1.87/7.56 | 7.53/17.96 | 8.18/22.88 | 16.96 | 13.31 | 0.30 |
| | | 2 | 249,983 | 6.57/18.16 | 9.31/50.44 | 3.06/15.74 | 8.64/40.91 | 9.46/84.52 | 18.89 | 15.13 | 0.28 |
| | | 3 | 249,982 | 5.74/13.17 | 7.34/16.01 | 1.71/7.38 | 6.96/16.41 | 7.63/20.33 | 15.23 | 11.71 | 0.29 |
| | a2c64deb | 1 | 249,848 | 7.12/18.56 | 10.22/89.44 | 4.22/26.92 | 10.96/76.90 | 10.71/110.97 | 17.66 | 12.82 | 0.28 |
| | | 2 | 249,883 | 6.35/23.22 | 39.28/885.81 | 10.28/827.24 | 35.23/891.53 | 46.78/902.88 | 18.37 | 13.67 | 0.28 |
| | | 3 | 249,969 | 5.99/17.80 | 8.23/43.85 | 3.05/14.22 | 8.78/32.17 | 8.68/69.72 | 15.45 | 11.08 | 0.28 |

### Single runs

0.4.0 has neither workload.

    nyala bench --json --duration 20 --quiet-duration 3 --checked-answers 2 --profile dense --memory-limit 8GiB --query-mix portal --query-rate 5000
    nyala bench --json --duration 60 --quiet-duration 3 --checked-answers 2 --profile cold --no-table-check

| | `portal` | `cold` |
|---|---|---|
| Rows/s | 249,768 | 12,499 |
| Write batch | 13.07/2,737 | 18.68/330.7 |
| Completed queries | 100,000 | 600 |
| All queries | 8,130/9,038 | 17,625/50,970 |
| `status_board` | | 16,041/50,926 |
| `track` | | 15,089/51,766 |
| `customer_open` | 8,131/9,041 | 18,740/47,501 |
| `customer_summary` | 8,136/9,037 | |
| `find_by_code` | 8,123/9,035 | |
| Cores; scan cores | 15.94; 12.05 | 6.13; 3.39 |
| File write amplification | 0.31 | 4.69 |

A backlog that grows steadily has a p50 of half its p99. In `portal` they are close, and writes stalled too, so its backlog may come from one slow period.
The timeline was not kept, so this run does not give the highest query rate.

## 0f0d1146

At 1,000 queries/s, the servers now use 27% less CPU than in 0.4.0. In `wide`, the ranges of the latencies overlap, and the third pair has a worse tail.
In the first pair, the CPUs waited for their host for 129 and 57 s, against 3 to 6 s in the others.

| Load | Commit | Pair | Write batch | `status_board` | `track` | All queries | Cores | Scan cores |
|---|---|---|---|---|---|---|---|---|
| `dense`, 1,000 queries/s | 09d3b3f | 1 | 7.0/25.1 | 10.0/159.7 | 3.7/143.1 | 10.3/201.5 | 18.9 | 14.6 |
| | | 2 | 5.8/13.6 | 7.6/17.9 | 1.8/7.8 | 7.9/21.9 | 16.3 | 12.7 |
| | | 3 | 5.5/11.6 | 7.1/15.2 | 1.7/6.8 | 7.4/19.3 | 15.3 | 11.7 |
| | 0f0d1146 | 1 | 7.0/31.9 | 8.8/43.4 | 2.9/18.7 | 9.1/47.7 | 11.8 | 8.0 |
| | | 2 | 5.0/10.7 | 6.2/14.8 | 2.1/7.2 | 6.6/17.8 | 11.3 | 7.8 |
| | | 3 | 5.3/11.5 | 6.6/15.9 | 2.3/7.6 | 7.0/18.6 | 12.0 | 8.2 |
| `wide` | 09d3b3f | 1 | 114.0/526.2 | 113.3/305.1 | 14.5/108.7 | 95.5/305.1 | 21.0 | 6.7 |
| | | 2 | 25.8/95.7 | 28.1/104.8 | 3.1/15.8 | 25.8/95.2 | 20.3 | 5.7 |
| | | 3 | 23.3/49.3 | 24.9/48.9 | 3.2/14.6 | 24.2/54.3 | 20.6 | 5.6 |
| | 0f0d1146 | 1 | 30.0/79.6 | 29.8/78.2 | 3.5/18.9 | 28.1/79.0 | 18.1 | 5.3 |
| | | 2 | 23.4/107.2 | 23.3/103.9 | 3.1/12.3 | 22.1/103.9 | 19.3 | 5.6 |
| | | 3 | 26.9/188.2 | 27.1/190.8 | 3.3/17.5 | 24.5/187.9 | 19.2 | 5.5 |

## 658e202c

**Every pair ran on a contended host, and unequally so.** These runs therefore give no ratio of the versions, and do not replace the earlier figures.
The table has the time that the CPUs waited for their host during all loads of a commit, and its share of 32 times the wall time. It is not known per load.

| Commit | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| 09d3b3f | 474 s, 7% | 1,860 s, 23% | 559 s, 8% |
| 658e202c | 1,999 s, 17% | 1,994 s, 17% | 350 s, 5% |

The commands are those at the top, with a timeout of 130 s. All loads but the first had `--no-table-check`. Every completed run passed its checks, without a wrong answer or a failed or rejected query.
One run of 09d3b3f reached the timeout after its 20 s of traffic, and has no report. A planned run at 1,000 queries/s with `--no-scan-cache` was skipped for lack of time.

| Load | Commit | Pair | Rows/s | Write batch | `status_board` | `track` | All queries | All queries, last 10 s | Cores | Scan cores | Elections | Scan cache hit rate |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `dense --query-rate 4000` | 09d3b3f | 1 | 249,944 | 5.4/35.8 | 19,568/22,867 | 19,513/22,826 | 19,561/22,853 | 21,133/22,944 | 14.9 | 11.2 | 0 | 0.52 |
| | | 2 | Timeout | | | | | | | | | |
| | | 3 | 249,830 | 14.6/100.1 | 31,399/47,451 | 31,170/47,429 | 31,368/47,463 | 40,377/47,603 | 12.8 | 9.0 | 0 | 0.55 |
| | 658e202c | 1 | 249,657 | 34.0/211.7 | 10,463/14,336 | 10,430/14,314 | 10,457/14,334 | 13,591/14,411 | 12.3 | 7.0 | 16 | 0.92 |
| | | 2 | 249,251 | 30.5/98.5 | 12,949/20,558 | 12,829/20,513 | 12,931/20,544 | 16,282/20,649 | 11.8 | 7.3 | 42 | 0.90 |
| | | 3 | 249,753 | 19.7/44.2 | 7,316/9,016 | 7,194/8,997 | 7,300/9,009 | 8,381/9,100 | 12.8 | 8.1 | 8 | 0.91 |
| `wide` | 09d3b3f | 1 | 130,772 | 17,906/21,708 | 4,502/7,912 | 3,327/6,853 | 4,264/7,821 | 3,965/7,269 | 22.4 | 7.5 | 175 | 0.23 |
| | | 2 | 123,401 | 22,640/27,036 | 2,071/5,842 | 644/4,345 | 1,755/5,447 | 2,570/5,842 | 19.6 | 7.6 | 0 | 0.23 |
| | | 3 | 217,949 | 347/6,862 | 374/2,478 | 17.7/1,617 | 119/2,371 | 962/2,516 | 22.4 | 8.0 | 0 | 0.21 |
| | 658e202c | 1 | 241,673 | 683/7,004 | 988/2,520 | 181/1,697 | 811/2,487 | 1,002/2,535 | 17.8 | 5.4 | 807 | 0.70 |
| | | 2 | 249,493 | 264/2,037 | 222/1,025 | 54.8/248 | 155/1,003 | 65.2/401 | 19.8 | 4.5 | 445 | 0.78 |
| | | 3 | 249,652 | 41.4/98.9 | 36.5/66.7 | 7.9/25.0 | 35.9/82.8 | 37.5/79.2 | 18.5 | 2.9 | 0 | 0.83 |
| `dense --query-mix portal --query-rate 5000` | 658e202c | 1 | 249,480 | 44.3/127.7 | | | 30,877/32,373 | 31,002/31,993 | 9.0 | 4.7 | 24 | 0.00 |
| | | 2 | 249,949 | 9.4/34.8 | | | 15,154/17,744 | 14,670/16,635 | 10.4 | 5.9 | 24 | 0.00 |
| | | 3 | 249,894 | 6.9/22.6 | | | 12,897/15,799 | 12,038/14,066 | 10.8 | 6.6 | 8 | 0.00 |
| `dense` | 658e202c | 1 | 249,954 | 11.7/49.4 | 14.5/40.9 | 5.4/18.3 | 14.8/51.7 | 13.7/54.9 | 5.0 | 1.1 | 0 | 0.88 |
| `dense --query-rate 2000 --scatter-active` | 658e202c | 2 | 249,661 | 31.3/82.6 | 11,064/13,436 | 11,005/13,420 | 11,040/13,433 | 11,525/13,091 | 11.8 | 6.4 | 16 | 0.87 |

- **None of the three high query rates is sustained.** At 4,000 queries/s, 658e202c has the smaller backlog, but the higher p50 of writes.
- **`portal` is slower than in the single run of a2c64deb**, which had a p50 of 8.1 s on an uncontended host. The scans use about half as many cores as then.
  The CPU time of the gateways and of the benchmark was not recorded, so the bottleneck is unknown.
- **658e202c has elections without an injected fault**, in all seven runs at high query rates and in two of `wide`. 09d3b3f has them in one of its five completed runs.
  They may be transfers by [servers that declare themselves slow](../bugs/fixed/queries/moving-reads-discard-views.md). The logs were not kept.
- In `wide`, 658e202c wrote at least 96% of the offered rows per second, and 09d3b3f 49% to 87%.

## 71bc6fa4

These are the figures of the release.

    nyala bench --json --duration 10 --quiet-duration 2 --checked-answers 1 --no-table-check --profile dense --memory-limit 8GiB [FLAGS]
    nyala bench --json --duration 10 --quiet-duration 2 --checked-answers 1 --no-table-check --profile wide

All 25 runs passed their checks, with 12 to 22 recomputed answers each. None had a failed query or an election, and 71bc6fa4 rejected no query.
The CPUs waited for their host much less than in the previous section:

| Commit | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| 09d3b3f | 101 s, 1.3% | 11 s, 0.2% | 73 s, 1.0% |
| 71bc6fa4 | 28 s, 0.3% | 129 s, 1.8% | 42 s, 0.6% |

Steal is that time by `/proc/stat` during one whole command, which took 44 to 57 s for `dense` and 75 to 86 s for `wide`.

| Load | Commit | Pair | Steal, s | Initial load, 1,000 rows/s | Rows/s | Write batch | `status_board` | `track` | All queries | Cores | Scan cores | Scan cache hit rate |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `dense` | 09d3b3f | 1 | 1 | 1,802 | 249,910 | 4.7/15.3 | 6.7/17.8 | 1.9/7.4 | 6.9/20.0 | 4.7 | 1.7 | 0.50 |
| | | 2 | 0 | 2,001 | 250,000 | 5.0/13.3 | 7.0/16.5 | 2.1/6.3 | 7.2/18.8 | 4.8 | 2.0 | 0.47 |
| | | 3 | 6 | 1,864 | 250,000 | 4.7/11.1 | 6.9/11.5 | 2.0/5.3 | 7.0/16.6 | 4.7 | 1.8 | 0.47 |
| | 71bc6fa4 | 1 | 8 | 1,610 | 249,969 | 5.0/12.8 | 6.6/16.0 | 3.5/8.2 | 6.8/19.5 | 3.9 | 0.8 | 0.89 |
| | | 2 | 1 | 1,919 | 250,000 | 3.8/97.3 | 5.2/92.4 | 2.8/91.6 | 5.5/97.1 | 2.9 | 0.6 | 0.89 |
| | | 3 | 8 | 1,400 | 249,972 | 5.4/13.6 | 7.3/16.4 | 4.0/11.2 | 7.5/20.0 | 4.2 | 0.9 | 0.89 |
| `dense --via sql` | 09d3b3f | 1 | 2 | 1,892 | 249,079 | 44.5/96.4 | 15.8/36.7 | 7.0/14.8 | 15.8/31.0 | 6.9 | 1.8 | 0.51 |
| | | 2 | 0 | 1,764 | 249,199 | 36.5/70.3 | 12.7/27.8 | 5.5/15.4 | 13.0/26.7 | 6.1 | 1.5 | 0.50 |
| | | 3 | 12 | 1,620 | 249,111 | 37.8/60.0 | 13.5/25.4 | 5.8/12.4 | 13.7/25.7 | 6.4 | 1.6 | 0.53 |
| | 71bc6fa4 | 1 | 2 | 1,896 | 249,796 | 10.5/20.0 | 6.9/15.2 | 5.3/11.7 | 7.1/17.4 | 3.8 | 0.6 | 0.89 |
| | | 2 | 19 | 1,608 | 249,694 | 12.9/21.6 | 8.4/19.7 | 7.2/15.9 | 8.9/20.9 | 4.2 | 0.7 | 0.89 |
| | | 3 | 9 | 1,603 | 249,491 | 15.2/31.4 | 10.1/25.0 | 8.3/21.2 | 10.8/27.3 | 4.6 | 0.8 | 0.88 |
| `dense --query-rate 2000` | 09d3b3f | 1 | 19 | 1,630 | 249,931 | 9.5/48.1 | 8,634.6/11,253.0 | 8,565.2/11,232.1 | 8,622.7/11,260.2 | 15.4 | 11.5 | 0.56 |
| | | 2 | 5 | 1,973 | 249,971 | 5.5/41.8 | 5,919.9/7,440.8 | 5,883.7/7,404.6 | 5,910.1/7,458.7 | 14.7 | 11.3 | 0.52 |
| | | 3 | 25 | 1,611 | 249,732 | 8.8/45.6 | 8,438.9/11,545.7 | 8,353.7/11,580.1 | 8,424.0/11,563.8 | 15.6 | 11.7 | 0.54 |
| | 71bc6fa4 | 1 | 4 | 2,061 | 249,892 | 8.1/27.7 | 9.7/39.2 | 5.7/22.8 | 10.3/39.4 | 12.3 | 7.0 | 0.91 |
| | | 2 | 53 | 1,684 | 249,638 | 9.2/30.2 | 10.5/33.7 | 6.3/26.0 | 11.0/38.5 | 11.1 | 6.2 | 0.91 |
| | | 3 | 7 | 1,633 | 249,913 | 5.1/11.7 | 5.4/13.9 | 3.0/10.0 | 6.0/16.2 | 9.2 | 5.0 | 0.91 |
| `dense --query-rate 4000` | 71bc6fa4 | 1 | 2 | 1,777 | 249,598 | 20.4/38.8 | 1,074.4/1,820.2 | 1,063.5/1,821.7 | 1,068.6/1,828.0 | 14.8 | 9.7 | 0.91 |
| `wide` | 09d3b3f | 1 | 77 | 794 | 249,085 | 153.0/1,325.4 | 128.8/754.4 | 18.6/115.8 | 110.5/666.3 | 22.3 | 7.8 | 0.20 |
| | | 2 | 3 | 966 | 248,931 | 26.2/90.2 | 28.0/97.5 | 2.7/19.8 | 27.2/86.3 | 19.7 | 5.5 | 0.21 |
| | | 3 | 27 | 821 | 249,460 | 57.2/207.2 | 58.1/187.6 | 8.8/50.8 | 51.8/186.0 | 22.5 | 7.1 | 0.20 |
| | 71bc6fa4 | 1 | 10 | 913 | 248,861 | 34.8/261.8 | 31.1/263.0 | 9.0/78.3 | 30.7/238.0 | 18.9 | 3.1 | 0.83 |
| | | 2 | 54 | 780 | 249,512 | 31.9/107.1 | 29.3/80.1 | 7.5/43.1 | 27.7/82.1 | 17.7 | 2.9 | 0.83 |
| | | 3 | 16 | 781 | 249,371 | 38.6/109.2 | 33.9/107.7 | 10.0/60.9 | 33.4/100.7 | 18.5 | 3.1 | 0.83 |

- `dense` now sustains 2,000 queries/s, and 0.4.0 does not. The p99 of all queries is within 25 ms in only one run. **4,000 queries/s are not sustained.**
- With SQL writers, the p50 of a write is a third of 0.4.0's, that of `status_board` is 38% lower, and the servers use 35% less CPU.
- At 100 queries/s, `status_board` in `dense` is no faster, although the scans use half the CPU. **The p50 of `track` is higher in all three pairs**, by medians 3.5 against 2.0 ms. The cause was not examined.
- The second run of `dense` has a p99 above 90 ms for writes and queries alike, with almost no steal. That suggests one stall. Its timeline was not kept.
- In `wide`, the ranges of the latencies overlap, and those of 09d3b3f rise with its steal. The servers use 17% less CPU.
- The initial load of `dense` is slower in six of nine pairs. Over those nine, the medians are 1.63 against 1.80 million rows/s.

For lack of time, these planned runs are missing: two more at 4,000 queries/s, `portal`, `wide` at 1,000 queries/s, `--no-scan-cache`, `--scatter-active`,
and the scripts for the interfaces and DuckDB.

## af33854d against the baseline

af33854d alternated with the [baseline](baseline.md), 4c5fa27, on another machine of the same type.

    nyala bench --json --duration 10 --quiet-duration 2 --no-table-check --profile dense --connections 20   # af33854d: also --checked-answers 1

All six runs passed their checks, with 245 recomputed answers for the baseline and 22 for af33854d. The CPUs waited for their host for under 1% of the time.

| Commit | Pair | Steal, s | Initial load, 1,000 rows/s | Rows/s | Write batch | `status_board` | `track` | All queries | Cores | Resident GB |
|---|---|---|---|---|---|---|---|---|---|---|
| 4c5fa27 | 1 | 2 | 823 | 249,872 | 6.6/27.0 | 14.8/45.3 | 3.7/15.8 | 14.5/58.8 | 14.7 | 40.0 |
| | 2 | 2 | 1,005 | 249,995 | 4.8/29.1 | 10.3/35.0 | 2.5/23.5 | 10.5/41.9 | 12.3 | 40.1 |
| | 3 | 16 | 1,009 | 250,000 | 6.0/19.8 | 12.6/31.3 | 3.5/13.2 | 12.8/44.3 | 13.8 | 40.0 |
| af33854d | 1 | 7 | 2,028 | 249,919 | 4.9/12.0 | 6.2/14.9 | 2.7/9.4 | 6.4/18.5 | 3.9 | 24.5 |
| | 2 | 15 | 1,959 | 249,879 | 5.1/10.9 | 6.4/13.4 | 2.9/8.2 | 6.7/17.2 | 4.0 | 24.3 |
| | 3 | 13 | 1,940 | 250,000 | 4.7/11.8 | 5.5/15.6 | 2.3/10.0 | 5.7/15.8 | 3.7 | 24.2 |

There was time for one run of Kafka ingest, after the second pair, on 6 tablet servers with `--memory-limit 8GiB`, and for none of `portal`.

    kafka_ingest --dir D --rows 1500000 --tablets 24 --events 4000000

| Writers | Events/s, of 500,000 offered | `status_board` | Visible after |
|---|---|---|---|
| Native | 495,562 | 8.7/12.7 | |
| `nyala ingest kafka`, from mock brokers | 489,922 | 8.8/28.6 | 105.7/166.6 |

The two tables were equal. The ingest process used 4.5 µs of CPU per event.
