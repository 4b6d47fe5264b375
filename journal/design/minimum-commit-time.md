# A minimum commit time in each prepare

**Problem.** With SQL writers, every tablet has undecided prepares at all times. A query's snapshot was above them, so it waited for both log entries of
every commit that had begun. In `nyala bench --profile dense` with 3 million rows, a server's median wait was 3.2 ms instead of 0.04, and `status_board` took
7.5 ms instead of 3.4 (one run each).

| Option | Result |
|---|---|
| Read at the last executed timestamp, as commit 0a4fe22 did | Not ported. It needs a round to every leader, which the timestamp tablet has removed |
| Stamp the prepare entries in the future | Rejected on paper. Voters follow the servers' hybrid clocks, which follow the entries, so snapshots would move too |
| Choose the commit timestamp after the votes | Rejected on paper. Each commit would wait for the transactions that began during its votes, which adds a third log entry to its latency |
| **The prepare promises a lower bound near the expected decision** | Built. Log time and the voters are unchanged, and the bound is issued before any commit entry, as every commit timestamp was |

The bound is a low estimate, because a commit waits for an excess. It is 7/8 of the wait, so that a cluster time which an election has moved ahead still falls back to physical time.
The confirmation of a snapshot's routes also waited for all undecided prepares of a sampled tablet. Only DDL can replace tablets, so it now waits only for that.

## Measurement

The machine's CPUs and disk were saturated by other work, and real runs of one build varied 300-fold. These figures are therefore from the simulator, which has no CPU time:
6 servers, syncs of up to 2 ms, 6 clients that commit upserts on all 6 tablets in a loop, and 500 scans and native writes. Times are p50 / p99 in ms.

| | Commit | Scan | Native write |
|---|---|---|---|
| Without the bound | 8.4 / 10.2 | 6.7 / 9.3 | 6.8 / 9.6 |
| With it | 8.6 / 10.1 | 4.7 / 6.4 | 4.8 / 6.7 |

Two alternating real runs of 6 s at 100,000 rows/s agree in direction. The load average was 140, the writers fell behind, and the newer build also had other changes.
A server's median wait fell from 25 and 27 ms to 17 and 14, and `depot_join` from 77 ms to 49 and 38.

Each such commit costs one more fetch, which the sessions of a gateway share.

| Removed | Failing test in `MinCommitTimeTest` |
|---|---|
| The bound | `only_a_later_snapshot_waits_for_the_decision` |
| A leader's wait for all earlier prepares when it chooses the snapshot | `a_leader_shows_a_commit_that_another_tablet_has_shown` |

## What remains

- A query still waits for the commit entries in flight, as it does for native writes. The SQL writers have about four commits for each native batch.
- A batch took 26 ms against 2.9 natively. It is up to four statements in sequence, each with two durable log entries. With one entry per statement it would
  still take about four times the native batch, so three times needs a benchmark that sends the statements together.
- One entry per statement needs two changes, neither of them built. Recovery must commit a transaction whose prepares all voted yes, so a coordinator may no longer abort by
  itself after a timeout. And a guarded upsert's row count is known only after the execution, so a leader must execute before the commit entry is durable, although its state is a function of the committed log.
- A large `UPDATE` still blocks its tablets, because a store applies writes in the order of their timestamps. Other rows could pass it only if its rows were written as uncommitted versions, and stamped at the commit.

[One commit per batch](one-commit-per-batch.md) and [the backlog](passing-large-commits.md) came later.
