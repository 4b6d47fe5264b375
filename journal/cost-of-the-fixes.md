# What the fixes after 0.3.0 cost

## The base

Commit 0a4fe22 holds work after 0.3.0 that CI refused. It mixed bug fixes with features, speed work and a new layout, and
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
cause is the [added round of a commit](bug-visible-commit-overwrites-later-write.md), for which queries wait too. The fixes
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
