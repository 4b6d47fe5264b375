# What the fixes of 0.6.0 cost

58b4d697 (0.5.0) alternated three times with each of two commits, on an otherwise idle virtual machine with 32 AMD EPYC cores:

    nyala bench --json --profile dense --memory-limit 8GiB --duration 15 --quiet-duration 2 --checked-answers 2 --via client|sql

Every run held 250,000 rows/s within 0.2%. None had a wrong answer (25 or 29 were recomputed), a failed query, or a wrong row among the 30 million that it compared.
Latencies are p50/p99 in ms. Cores are those of all tablet servers together.

## 75c18bcf

The release differs from it by one change of the masters' DDL. The last column is how long the virtual CPUs waited for the host in both runs of a commit.

| Writers | Commit | Pair | Write batch | `status_board` | `track` | All queries | Cores | Wait, s |
|---|---|---|---|---|---|---|---|---|
| Native | 58b4d697 | 1 | 3.6/8.5 | 4.7/8.9 | 2.0/6.9 | 4.9/12.1 | 3.12 | 3 |
| | | 2 | 4.9/10.3 | 5.9/11.9 | 3.1/6.7 | 6.1/15.7 | 3.62 | 50 |
| | | 3 | 3.5/8.7 | 4.7/9.0 | 2.0/5.2 | 4.9/12.4 | 3.05 | 5 |
| | 75c18bcf | 1 | 3.7/9.1 | 4.9/11.4 | 2.4/6.6 | 5.3/13.0 | 3.14 | 54 |
| | | 2 | 3.9/10.6 | 5.3/9.8 | 2.9/7.6 | 5.6/14.0 | 3.34 | 16 |
| | | 3 | 4.7/15.1 | 6.1/19.9 | 3.1/11.2 | 6.2/18.2 | 3.75 | 28 |
| SQL | 58b4d697 | 1 | 10.9/23.9 | 6.9/19.9 | 5.6/12.9 | 7.4/17.9 | 4.03 | 3 |
| | | 2 | 13.3/25.6 | 8.7/20.6 | 7.4/14.6 | 9.3/20.5 | 4.34 | 50 |
| | | 3 | 11.4/29.0 | 7.1/17.8 | 5.9/14.7 | 7.7/19.5 | 4.08 | 5 |
| | 75c18bcf | 1 | 13.0/33.4 | 8.9/37.8 | 7.3/21.9 | 9.2/32.4 | 4.45 | 54 |
| | | 2 | 10.9/45.0 | 6.8/36.1 | 5.9/21.9 | 7.4/25.4 | 3.86 | 16 |
| | | 3 | 12.4/24.5 | 7.9/24.7 | 6.7/12.7 | 8.4/21.3 | 4.21 | 28 |

Each median p50 is higher, but within the range of 0.5.0. With SQL writers, the p99 of `status_board` is above that range in every run: a median of 36 ms against 20.
The host explains the p50 at most, because the run of 0.5.0 that waited longest kept its p99. The cause was not traced.

## 16a4a89d

| Writers | Commit | Pair | Write batch | `status_board` | `track` | All queries | Cores |
|---|---|---|---|---|---|---|---|
| Native | 58b4d697 | 1 | 3.4/9.4 | 4.5/9.6 | 1.9/6.6 | 4.7/12.6 | 3.09 |
| | | 2 | 3.5/8.9 | 4.6/11.0 | 2.0/6.2 | 4.9/12.8 | 3.02 |
| | | 3 | 3.5/8.8 | 4.7/13.3 | 2.0/7.1 | 4.9/13.6 | 3.04 |
| | 16a4a89d | 1 | 4.0/9.0 | 5.3/10.0 | 2.6/6.9 | 5.6/14.1 | 3.36 |
| | | 2 | 3.5/9.1 | 4.8/9.6 | 2.1/6.4 | 5.0/12.8 | 3.07 |
| | | 3 | 3.6/9.1 | 4.9/10.2 | 2.0/8.4 | 5.1/12.6 | 3.08 |
| SQL | 58b4d697 | 1 | 10.0/21.7 | 6.3/16.6 | 4.9/11.8 | 6.7/15.5 | 3.74 |
| | | 2 | 10.1/27.6 | 6.4/23.0 | 5.0/12.7 | 6.8/17.1 | 3.81 |
| | | 3 | 10.0/24.2 | 6.2/16.7 | 4.9/15.5 | 6.5/17.7 | 3.86 |
| | 16a4a89d | 1 | 11.9/24.8 | 7.6/17.8 | 6.3/18.5 | 8.0/21.1 | 3.95 |
| | | 2 | 11.1/22.2 | 6.9/23.5 | 5.6/12.6 | 7.6/18.5 | 4.01 |
| | | 3 | 11.6/25.6 | 7.4/17.8 | 6.3/17.7 | 7.9/21.6 | 4.07 |

With native writers, the median p50 of a write is 3% higher and that of `status_board` 7%. With SQL writers they are 16% and 17% higher, and that of `track` 29%.
The cause was not traced. Part of it may be the host: the CPUs waited for 29, 5 and 12 s in the runs of 16a4a89d, against 1 to 3 s in the others, and the pair with the least waiting differs by about 10%.
