# A query by key marks its rows before its snapshot

**Problem.** A query that shows a row of its own block took a snapshot, read the row, marked it and read it again. If the mark waited for another block's commit, the snapshot was outdated.
So every waiter got 40001, and its mark then rejected the other waiters.

| Option | Result |
|---|---|
| Show the second read | Rejected on paper. A statement would mix two snapshots |
| Remove the mark of a query that has shown nothing | Rejected on paper. The waiter still fails, and a removal also ends announcements that a savepoint needs |
| **Mark first, if the statement has one scan and that lists its keys** | Built. The snapshot follows the mark, so it replaces the second read. A scan of only written keys also no longer reads them twice at the snapshot |

**A wrong guess.** The [probe](../bugs/fixed/transactions/rejected-blocks-mark-rows.md) at first waited for the whole priority of a mark, in the hope that its owner commits. If the owner had left, each waiter's
rejection extended that priority by twice its own wait, so the last sessions of a run of 4 s ended after up to 40 s. A stalled cluster clock was suspected first, and measured to be right.
A probe now waits only for the first 0.1 s.

`bench/experiments/hot_blocks.py`, ten rows on three servers. Commits/s of three alternating runs, in wall time at a load average near 80. A rate includes the time until the last session has ended.

| Block | Sessions | 881e9b10 | Afterwards | Retries before | Afterwards |
|---|---|---|---|---|---|
| Update, query by key | 4 | 69, 114, 121 | 142, 142, 149 | 35 to 68 | 0 |
| | 32 | 58, 9, 13 | 145, 165, 168 | 373 to 441 | 0 |
| Upsert, query by key | 4 | 161, 148, 176 | 200, 221, 221 | 121 to 132 | 0 |
| | 32 | 13, 88, 16 | 304, 339, 330 | 640 to 1,024 | 0 |
| Update, sum of the table | 4 | 81, 73, 111 | 115, 92, 109 | 36 to 73 | 61 to 67 |
| | 32 | 41, 38, and one run was stopped | 98, 86, 88 | 229 to 340 | 376 to 451 |

Only the shorter wait affects the last block. The earlier marks alone gave 154, 189, 221 and 332 for the first four lines, in one run.

## The backoff of waiters

Each poll of a waiter is a log entry, and a new waiter polled 64 times as often as an old one. A wait now starts at half the session's last backoff. Upsert and query, in commits/s of three alternating runs on six shared CPUs:

| Sessions | Before | Afterwards |
|---|---|---|
| 256 | 176, 86, 169 | 303, 164, 298 |
| 32 | 584, 224, 619 | 198, 412, 640 |
| 4 | 418, 100, 308 | 49, 244, 430 |

The last two lines are within the machine's noise. The aim was a shorter tail, which it missed: the slowest block of 256 sessions took 10 to 14 s before, and 10 to 11 s afterwards.

Two orders by age in the gateway alone did not shorten it either. Each block updated one row with `RETURNING` in 256 sessions for 25 s, at load averages of 60 to 90:

| Waiters | Commits/s | Median, s | Slowest, s |
|---|---|---|---|
| Unchanged | 56, 91, 90 | 2.6, 1.7, 1.8 | 27, 18, 22 |
| Poll up to 16 times as often as they age | 107, 68 | 1.6, 2.5 | 19, 27 |
| First sleep for 0.7 of the session's usual wait | 133, 70 | 1.2, 2.5 | 16, 20 |

The slowest block stays at 8 to 13 times the median. Neither was kept.

## What remains

- Joins and scans without keys still get 40001 after a wait.
- Waiters poll with a growing backoff and have no order, so with 32 sessions the slowest block takes 1 to 3 s. With 256, one took 31 s in a run of 45 s before the last change. A queue on the tablet would end that. No test shows it: the effect is a tail latency that depends on the gateway's timers, and the simulator has no gateway.
- Blocks that use `RETURNING` on two of the rows in any order reached 9 commits/s in 32 sessions. Each deadlock among them costs a wait of 0.1 s or more.
