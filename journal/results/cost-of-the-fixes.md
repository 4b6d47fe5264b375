# What the fixes after 0.3.0 cost

## The base

Commit 0a4fe22 holds work after 0.3.0 that failed its tests. It mixed bug fixes with features, speed work and a new layout, and
had none of the independent checks. The next commit restores the tree of 0.3.0 (7fde4f1). These fixes were ported from it:
the two faults with learners, a restored sole voter, the placement on two identities of one server, the bound on clients'
timestamps, a retry that was reported as skipped, faster rerouting, the relay's memory, the retry of `setval` and failed
allocations. Its note on the open findings of its last check was lost; its journal named seeds 73057286 and 73037897.

Each `bug-*.md` file has the cost of its own fix.

## `dense`

`nyala bench --profile dense --via client|sql --duration 30 --memory-limit 8GiB --checked-answers 2`, on an idle 32-core
AMD EPYC machine. The two commits alternated, three times each. Every run held 250,000 rows/s within 0.2%, and had no wrong
answer or row. Times are in ms, in the order of the runs.

| Writers | | 7fde4f1, p50 | b2fdfe8, p50 | 7fde4f1, p99 | b2fdfe8, p99 |
|---|---|---|---|---|---|
| Native | Write batch | 3.5, 3.6, 3.3 | 3.6, 3.4, 3.2 | 16, 406, 17 | 10, 10, 10 |
| | `status_board` | 5.7, 5.9, 5.6 | 5.9, 5.7, 5.4 | 18, 306, 22 | 12, 13, 12 |
| | `track` | 1.4, 1.6, 1.4 | 1.6, 1.5, 1.4 | 3.9, 123, 3.5 | 3.6, 4.3, 3.6 |
| SQL | Write batch | 27, 29, 30 | 36, 33, 31 | 50, 50, 50 | 60, 95, 76 |
| | `status_board` | 9.9, 10.5, 10.8 | 13.0, 11.7, 10.9 | 18, 22, 20 | 25, 44, 38 |
| | `track` | 3.4, 3.6, 3.6 | 5.3, 4.6, 4.3 | 11, 8.9, 9.5 | 11, 27, 12 |

With native writers the medians are unchanged. No fix explains the lower p99, and the stall in one run of 7fde4f1 was not
traced.

With SQL writers the median run has a p50 that is 11 to 28% higher, and the p99 of `status_board` nearly doubles. The likely
cause is the [added round of a commit](../bugs/fixed/timestamps/visible-commit-overwrites-later-write.md), for which queries wait too. The fixes
were not measured one by one.

## `dense` after the later fixes

The same method, for a5c4025. No run had a wrong answer. During the third run of 7fde4f1 and the second and third of a5c4025, the
machine's CPUs waited 330 to 700 s in total for their host, against at most 17 s in the others.

| Writers | | 7fde4f1, p50 | a5c4025, p50 | 7fde4f1, p99 | a5c4025, p99 |
|---|---|---|---|---|---|
| Native | Write batch | 3.7, 3.4, 5.3 | 3.7, 5.8, 5.0 | 11, 10, 20 | 11, 340, 18 |
| | `status_board` | 6.1, 5.9, 7.1 | 6.0, 7.6, 6.7 | 12, 11, 22 | 11, 206, 20 |
| | `track` | 1.5, 1.4, 1.8 | 1.6, 1.9, 1.7 | 4.6, 3.4, 9.4 | 4.7, 16, 6.0 |
| SQL | Write batch | 31, 27, 1,650 | 35, 4,624, 33 | 53, 46, 2,526 | 57, 8,989, 57 |
| | `status_board` | 11.0, 9.8, 27 | 12.1, 34, 11.4 | 23, 22, 71 | 20, 79, 22 |
| | `track` | 3.9, 3.2, 9.8 | 5.1, 14, 4.6 | 11, 10, 36 | 12, 45, 11 |

With SQL writers, one disturbed run of each commit fell behind: 230,000 rows/s for 7fde4f1, and 192,000 for a5c4025. Only the first
pair of runs was undisturbed on both sides. It shows no cost for native writers, and 13% on the median SQL write.

## `dense` and a failover at 27f3cd1

The same method, with a third command in each run: `nyala bench --profile wide --duration 36 --fault kill --checked-answers 2 --no-table-check`.
The CPUs waited for their host for 367, 16 and 24 s in the runs of 7fde4f1, and for 16, 81 and 12 s in those of 27f3cd1. The
measurement's overall time limit interrupted the third `kill` run of 27f3cd1 after second 30, so it has no figures. No completed run
had a wrong answer or a failed query, and no `dense` run a wrong row. Fixes after 27f3cd1 are not measured.

| Writers | | 7fde4f1, p50 | 27f3cd1, p50 | 7fde4f1, p99 | 27f3cd1, p99 |
|---|---|---|---|---|---|
| Native | Write batch | 5.5, 3.6, 3.5 | 3.4, 3.4, 3.6 | 18, 12, 11 | 9.5, 10, 11 |
| | `status_board` | 7.5, 5.9, 5.6 | 5.7, 5.4, 5.7 | 23, 14, 11 | 11, 11, 14 |
| | `track` | 2.1, 1.5, 1.5 | 1.4, 1.5, 1.6 | 7.7, 3.5, 3.9 | 3.4, 4.0, 4.4 |
| SQL | Write batch | 1,556, 33, 32 | 34, 37, 32 | 3,315, 56, 57 | 57, 113, 54 |
| | `status_board` | 24, 11.8, 11.8 | 12.0, 12.8, 11.1 | 60, 25, 23 | 22, 50, 23 |
| | `track` | 10, 4.2, 4.2 | 4.7, 5.4, 4.4 | 27, 11, 13 | 11, 27, 12 |
| Native, `wide` with `kill` | Write batch | 28, 25, 22 | 31, 47 | 223, 497, 64 | 406, 488 |
| | `status_board` | 29, 27, 23 | 33, 48 | 230, 476, 126 | 175, 397 |
| | `track` | 3.4, 3.1, 2.8 | 5.5, 6.7 | 27, 33, 14 | 56, 71 |

| `wide` with `kill` | 7fde4f1 | 27f3cd1 |
|---|---|---|
| Longest write stall | 542, 1,240, 337 | 756, 752 |
| The same for tablets without a replica on the killed server | 44, 55, 34 | 215, 213 |
| Write p99 before the fault | 53, 49, 43 | 68, 94 |
| Query p99 before the fault | 44, 46, 34 | 57, 74 |
| Query p99 in the 10 s after it | 102, 87, 251 | 159, 289 |
| Tablet server cores | 19.3, 20.2, 20.2 | 21.9, 21.9 |
| Restart, s | 2.4, 0.7, 0.9 | 0.8, 1.1 |

The first SQL run of 7fde4f1 fell behind, at 239,000 rows/s. All others held 250,000 within 0.2%.

On `dense`, native writers show no cost. With SQL writers, the median run's p50 is 4% higher for writes and 11% higher for `track`
than in the two undisturbed runs of 7fde4f1.

On `wide`, both runs of 27f3cd1 have higher medians than any run of 7fde4f1, and a higher p99 before the fault. The undisturbed one
has a p50 that is 27% above the median of 7fde4f1 for writes, 24% for `status_board` and 79% for `track`. Neither commit meets the
target of 300 ms for the longest stall, and the range of 7fde4f1 is too wide to show a change. Tablets without a replica on the killed
server now stall about five times as long. That fits the [wait of up to 200 ms for a promised time](../bugs/fixed/timestamps/separated-leaders-commit-out-of-order.md),
but the cause was not traced.

For comparison, three `kill` runs of 0.2.0 stalled for 262, 405 and 1,503 ms, and for 42, 48 and 55 ms on the other tablets.

## `dense` at 92744a9

The same method. The CPUs waited for their host for 1,000, 3 and 8 s in the runs of 7fde4f1, and for 501, 26 and 27 s in those of 92744a9.
No run had a wrong answer or row. The four small fixes after 92744a9 are not measured.

| Writers | | 7fde4f1, p50 | 92744a9, p50 | 7fde4f1, p99 | 92744a9, p99 |
|---|---|---|---|---|---|
| Native | Write batch | 13.4, 3.7, 3.3 | 40, 3.5, 4.7 | 90, 167, 10 | 108, 11, 14 |
| | `status_board` | 14.9, 6.4, 5.5 | 43, 6.0, 6.9 | 80, 186, 10 | 107, 12, 15 |
| | `track` | 4.0, 1.6, 1.4 | 12.1, 1.4, 1.9 | 37, 4.5, 3.7 | 49, 3.4, 5.7 |
| SQL | Write batch | 3,976, 28, 29 | 35, 34, 44 | 21,000, 50, 49 | 75, 59, 84 |
| | `status_board` | 41, 10.1, 10.6 | 12.0, 12.0, 15.5 | 119, 19, 19 | 38, 21, 32 |
| | `track` | 14.2, 3.6, 3.7 | 5.1, 4.9, 6.7 | 57, 12, 9.5 | 15, 12, 16 |

The first SQL run of 7fde4f1 fell behind, at 149,000 rows/s. All others held 250,000 within 0.2%.

Only the last two runs of each commit are comparable. With SQL writers, the p50 is 21% and 54% above the mean of 7fde4f1 for writes, 16% and 50% for
`status_board`, and 37% and 87% for `track`. With native writers, one run is unchanged and the other 16 to 35% higher. That last run used 16% more CPU
time than the one before it, which was not traced.
