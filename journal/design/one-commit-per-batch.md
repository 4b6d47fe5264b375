# One commit for a driver's batch

**Problem.** A batch of `nyala bench --via sql` took 36 ms against 3.5 natively. It was four statements in sequence, each a two-phase commit on nearly all tablets.
Sending them in one pipeline, as drivers do, was no remedy: each statement that reports a row count first committed marks and read its rows.

| Option | Result |
|---|---|
| One log entry per commit instead of two | Not built. Four statements would still take four times the native batch, and [recovery and row counts](minimum-commit-time.md#what-remains) both need a redesign |
| **Hold the replies until Sync, and take the counts from the commit** | Built. The client sees nothing before the commit, so the transaction needs no more than an autocommit statement does |
| Convert `unnest` arrays column by column | Not built. `unnest` and the writer's work per row are a fifth of the backend's CPU time, so the gain is below 0.3 ms |
| End the second timestamp fetch with the votes | Built. A trace showed it starting after the last vote. Not measured alone |

**The benchmark changed with this.** Its SQL writers now send a batch as one pipeline. `--commit-each-statement` is the earlier behavior, which has not become faster.
With one commit timestamp per batch, the answers during the writes are now checked too.

A rejected row names no statement's error. So the gateway then resolves the statements one group at a time, as it does in a block, and the failing one gets its error.

A wrong guess: the first version made the benchmark slower. A cast above `unnest` adds a subquery scan, which did not count as a constant source, so every batch took marks and reads.

## Timeline of one batch

One writer, 1,000 rows, 48 tablets on 6 servers. The times are from one `strace` of the backend at a load average near 100, so only their proportions count. No commit was retried.

| Part | ms |
|---|---|
| Receive, bind and execute four statements, and encode the rows | 1.7 |
| Fetch a timestamp | 0.6 to 1.1 |
| Prepare: one log entry on each tablet | 11.6 to 15.4 |
| The rest of the second fetch, before the last option above | 0 to 3.8 |
| Commit: one log entry on each tablet, and the execution | 10.5 |

| Of the backend's CPU time | |
|---|---|
| The coordinator's messages and wakeups | 34% |
| PostgreSQL's conversion of binary arrays | 11% |
| `unnest` and casts | 10% |
| Rows to columns | 10% |
| Routing and encoding | 9% |
| Executor start | 4% |

## Measurements

    nyala bench --profile dense --duration 10 --quiet-duration 1 --checked-answers 1 --no-table-check --memory-limit 8GiB --via client|sql

147d780e on an idle machine with 32 AMD EPYC cores, p50/p99 in ms of three alternating runs. All passed their checks. The earlier commit was not run again.

| Writers | Batch | `status_board` | `track` | Server cores |
|---|---|---|---|---|
| Native | 3.6/11.7, 4.9/14.8, 3.6/9.9 | 5.1/16.0, 6.0/17.1, 4.9/16.0 | 1.9/4.9, 2.5/6.6, 1.9/4.0 | 3.2, 3.6, 3.1 |
| SQL | 12.2/51.0, 10.9/29.8, 11.1/25.9 | 7.8/28.7, 7.0/22.1, 6.9/19.1 | 4.7/20.5, 3.7/9.6, 4.0/11.8 | 4.0, 4.0, 4.0 |

The medians' ratios are 3.1 for a batch, against a target of 3, and 1.38 for `status_board`, against 1.2. What remains is the second log entry.
A read by key also waits for every undecided prepare of its tablet, whatever its keys.

    nyala bench --profile dense --duration 5 --rows 400000 --active-rows 200000 --write-rate 50000 --query-rate 40 --connections 16 --long-scans 0 --memory-limit 1GiB

p50 in ms of three alternating runs, in wall time at load averages of 66 to 131. The third native run met a stall of the machine. All passed their checks.

| Writers | Batch | `status_board` |
|---|---|---|
| Native | 10.2, 8.2, 86.3 | 7.7, 6.6, 100.7 |
| SQL, one pipeline | 23.1, 17.7, 23.6 | 11.8, 9.4, 11.2 |
| SQL, `--commit-each-statement` | 106.8, 75.7, 95.7 | 21.8, 14.7, 21.2 |

`bench/experiments/transaction_costs.py`, in ms for 1,000 rows, in two alternating runs at a load average of 104. The times include psycopg's own.

| In autocommit | `executemany` before | One statement before | `executemany` after | One statement after |
|---|---|---|---|---|
| `INSERT` | 45.5, 48.5 | 17.9, 16.3 | 31.4, 36.6 | 15.3, 20.2 |
| Guarded upsert | 50.4, 47.4 | 14.8, 17.8 | 23.0, 31.7 | 11.5, 17.6 |

In a block, `executemany` takes 1.3 to 1.6 times as long as one statement, before and after.
One-row upserts in autocommit are unchanged. The servers' profile of them is flat, and 56% of it is in the kernel.
