# Histories with views, consumers and version columns

A model that had not written these features added 11 clients to the black-box checker of the [earlier histories](histories-with-splits-and-indexes.md).
The machine had 32 cores and a load average of up to 140.

| Promise | Check |
|---|---|
| Views, clustered copies and generic plans give the snapshot's rows | Readers repeat seven prepared queries with moving bounds, and compare them with an SQLite model. Others compare cached and uncached aggregates |
| A pipeline of blind writes applies once or not at all, with PostgreSQL's row counts, also across a split | The model's writers send 60% of their transactions as pipelines. Others increment contended rows and log that in a second table, which must explain every snapshot |
| Writes that pass a large commit change no result | One client increments 15,000 rows of 400 bytes at once. Another increments and reads keys outside that interval |
| A slow server fails no request | One server is stopped for 73% to 95% of the time, for 7 s |
| A consumer skips no change, and keeps its position beyond the history window | Two consumers copy four tables through SQL. After each batch, the copy must equal a scan at `until` |
| The highest version wins, and a deletion keeps its version | SQL and native clients send upserts and deletions up to 60 s late |

The view builds and clustered scans are from the servers' metrics. No metric confirmed generic plans, commits without marks, writes that pass a backlog or inherited commit records.

| Seed | Commit | Tablet servers | Variant | Faults | Operations | View builds | Clustered scans | Violations |
|---|---|---|---|---|---|---|---|---|
| 70701 | 06553c07 | 4 | | 6 | 6,441 | 102 | 62 | 0 |
| 70702 | 06553c07 | 4 | Loop disks | 30 | 42,569 | 699 | 10,295 | [Eight deleted keys returned](../bugs/fixed/sql-writes/clock-step-expires-tombstones.md) |
| 70703 | 06553c07 | 5 | Mostly slow servers and splits | 29 | 40,818 | 784 | 34,116 | 0 |
| 70704 | 08c2f16c | 4 | Small cache; loop disks | 21 | 60,610 | 743 | 29,509 | 0 |
| 70705 | 08c2f16c | 6 | Splits at 8 MiB | 18 | 18,451 | 236 | 1,283 | Coverage: no removal of events succeeded within its 2 s |
| 70706 | 979d9fbd | 4 | Loop disks | 29 | 50,505 | 710 | 13,835 | 0 |
| 70707 | 979d9fbd | 5 | Mostly splits and crashes | 25 | 62,893 | 1,200 | 62,646 | [One read went back](../bugs/fixed/timestamps/later-snapshot-missed-a-commit.md) |

From seed 70704 on, tombstones last a year, so that the clock step of 12 days does not repeat the first find.

| Further check | Commit | Result |
|---|---|---|
| 21,141 prepared queries and 38 copies from change scans, between writes and DDL, against a temporary table | 06553c07 | Equal. At 979d9fbd, a run ended early on the documented 72000 for a reused column name |
| 5,700 and 4,910 pipelines and transactions, with and without a version column, against a model | 06553c07, 979d9fbd | Equal. psycopg's 26000 after a failed pipeline also occurs on temporary tables |
| Seven prepared queries across 14 changes of settings, roles, policies and definitions | Both | Equal |
| 204 scripts of earlier bugs | 08c2f16c | 200 pass. Two have outdated setups and pass when adapted. Two need programs of 0.2.0, and did not run |
| 19 scripts of tools, and 13 of operations | 08c2f16c | 19 and 11 pass; the one for a refused upgrade ran with 0.4.0, not 0.3.0. As before, a query outlives its client by default, and a range drop fails a backup |

Three of 10,500 simulator seeds failed: 4,000 ran at 06553c07, 6,000 at 08c2f16c and 500 at 979d9fbd.

| Seed | Commit | Failure | Cause |
|---|---|---|---|
| 710002363 | 06553c07 | A resend was unknown | Both servers with the records of a dropped range were down beyond the repair grace period, and the third was wiped. That limit is documented |
| 720001274 | 08c2f16c | A write timed out | It matches [a broken link and a truncation](../bugs/open/write-times-out-across-broken-link-and-truncate.md) |
| 720002442 | 08c2f16c | Two tablets stayed unavailable | A rebooted voter [waited for a replaced one](../bugs/open/limits-of-disk-checks.md). The simulated operator did not trust its disk, apparently because a third, outdated replica waited too. Forced to, the seed passes |

In the last seed, a server whose clocks ran 6% fast also found itself slow repeatedly, from round trips of 12 ms instead of 2.
