# Checks of 0.5.0

Each history has 46 SQL and Python clients, 3 masters and 2 gateways under random faults, on one loaded machine with 32 cores.
The black-box checker of 0.4.0 ran unchanged. Loop disks discard unsynced writes at a reboot.

| Seed | Commit | Duration | Tablet servers | Clock skew | Loop disks | Faults | Operations | Violations |
|---|---|---|---|---|---|---|---|---|
| 50501 | 447c5354 | 170 s | 5 | 0.4 s | Yes | 20 | 55,632 | 0 |
| 50502 | 447c5354 | 170 s | 4 | 0.03 s | No | 18 | 68,165 | 0 |
| 50503 | cf6c6f5e | 150 s | 7 | 2 s | No | 16 | 87,777 | 9 of `retention` |
| 50504 | cf6c6f5e | 150 s | 6 | 0 s | Yes | 14 | 76,018 | 0 |
| 50503 | d832c682 | 150 s | 7 | 2 s | No | 16 | 59,509 | 0 |

In the first run of seed 50503, one gateway rejected reads at earlier timestamps with "DDL after the snapshot may have changed the definition",
first after it was wiped and again after all nodes were killed. A test reproduces that with a gateway that
[skipped redundant DDL](../bugs/fixed/queries/restarted-gateway-rejects-historical-reads.md) at its start, which is fixed. No answer was wrong.

They do not cover clock rates, full disks, `nyala recover`, backups, upgrades or the SQL features that 0.5.0 adds.

## Simulator

Of 2,000 seeds from 505,000,000 at 447c5354, seed 505001019 did not converge. After moves of timestamp voters and wiped disks,
the timestamp tablet had two voters, and one of them had lost its disk. That is [fixed](../bugs/fixed/timestamps/draining-server-leaves-two-voters.md).

## Review of the last changes

A model that had not written them read the changes to timestamps, row marks, `setval`, historical reads, balancing, `MERGE` and catalog checkpoints, and built schedules against them.

| Change | Finding | State |
|---|---|---|
| Timestamps | A scan of no range did not issue its chosen timestamp. Seeds 731000779 and 7370067 showed it | [Fixed](../bugs/fixed/timestamps/scan-of-no-tablet-reports-stale-timestamp.md) |
| Timestamps | A damaged `fence` file made its server reject older snapshots, in seed 733001881 | [Fixed](../bugs/fixed/timestamps/damaged-fence-file-rejects-snapshots.md) |
| Historical reads | Current names showed through PL/pgSQL variables and domains, and DDL during a query of no Nyala table went unnoticed | [Fixed](../bugs/fixed/queries/historical-read-sees-current-catalogs.md) |
| Row marks | The first version failed 10 of 12 schedules that 0.4.0's checks commit. The second failed every block of over an hour, and blind increments of a hot row. The third filled a server's memory | [Fixed](../bugs/fixed/transactions/rolled-back-write-shows-earlier-value.md) |
| `MERGE`, `WITH`, key updates | 61 statements in four transaction modes, compared with temporary tables, differed only as documented | None |
| `setval`, balancing, checkpoints | Only read | None |

One case was found by reading and not shown. The check of a server's disk copy takes the replication factor as a lower bound of the voters.
A removal that the masters have not recorded, followed by a higher factor, would break that.

## Review of splits and migrations

A model that had not written them read [tablet splits](../design/tablet-splits.md), [table migrations](../design/table-migrations.md) and the last fixes of the review above.

| Change | Finding | State |
|---|---|---|
| Splits | A stream of 20,000 listed keys returned 13,614 rows without an error. A read that was in flight while the stream took new routes left a cursor on a split parent. The new routes assigned that no keys, and a replica that had missed the split answered | Fixed: a tablet that the routes lack gets all keys |
| Splits | Distributed queries, written at the same time, compared a successor's ID with the origins of a snapshot, and so skipped it in a table with ranges. Found by reading the merge | Fixed |
| Splits | After the loss of a transaction's home, its participant asked planned successors that did not exist. Its split waited for that transaction, so the tablet took no write again | Fixed |
| Splits | With a planned split, a truncation waited until an unavailable tablet of another table had confirmed a commit | Fixed |
| Splits | A one-tablet commit with old routes had an unknown outcome, without any fault, if it reached the parent during its deletion. Seeds 7720040 and 7730230, of 550, failed with that error | Fixed: the parent rejects an attempt that it has no record of without a log entry |
| Migrations | The same at the deletion of a truncated or rewritten tablet, for native writes too: 40003 in 1 of 1,046 runs of a test, and in every simulated run with slow links | Fixed: any closed tablet rejects such commands, also those that it had logged before it closed. This replaces the rule for split parents |
| Splits | A split completed once each successor had a leader. If that server was lost before its first entry arrived, and the third had missed the split, the successor never elected another: a server without a replica votes only for a candidate with an entry. Seed 73000594, of 600, failed that way | Fixed: a successor must have committed an entry |
| Splits | A tablet with one replica was split during a move, with two voters. The surplus voter was deleted before it had created the successors, which never got a majority. Seed 1073000388, of 400, failed that way | Fixed: a tablet with more members than its replication factor is not split |
| Corrected aggregates | After a row changed and changed back, one scan could advance a cache entry past both writes during another's lookup, which then missed the first write | Fixed: a lookup reads the entries' timestamps before the blocks' versions |
| Storage format 5 | None. But the random histories passed without three checks against a flush during a cache miss | `CacheMissTest` fails without any of them |
| Splits | Executed staged rows counted until the next flush, so a table with a large transaction every 2 s took 65 s from 1 tablet to 4 | Fixed |
| Migrations | 40 schedules of a write, a conflicting commit on another gateway, and then a rewrite or a new check lost no update | None |
| Row marks' capacity | Only read. This review missed that the saved mark of a waiting owner did not decode, which failed every replica at a restart | Fixed in 2973da88 |
| The `fence` file, 23505 for two inserts, moves | Only read | None |

Two guesses were wrong. A truncation does start its tablets while unlisted successors serve, but the masters withhold the new routes until those are fenced.
A step that follows the split does change the parent's capacity for marks, but every later vote sets it again.

Nine SQL sessions on two gateways ran transfers, inserts, cursors, aggregates and a backup while three tables went from 1 tablet to 40, and a master and a tablet server were killed.
One of three runs also rewrote and truncated tables during their splits. No answer was wrong.

## Review of the shared client, driver batches and admission

A model that had not written them read the [shared client](../design/shared-client.md), [pipelined writes](../design/pipelined-writes.md), query admission and the fixes of the review above.

| Change | Finding | State |
|---|---|---|
| Pipelined writes | After a deferred statement failed, a later Parse or Close was reported as skipped, but had prepared or closed its named statement | Fixed: the group is resolved before both |
| Pipelined writes | 08P01 for the parameters of a later Bind was reported for the group's first statement | Fixed |
| Pipelined writes | A skipped Parse still replaces the unnamed statement, or prepares an empty one. Resolving before each Parse would end the grouping of unprepared batches | Documented |
| Shared client | Six sessions committed 2,174 transactions of three batches each, and two checked 1,898 snapshots. In 80 s the shared process was restarted and paused, sessions were cancelled and terminated, tablet servers were killed, and three tables split to 13 tablets | None |
| Distinct counts | 960 results with the scan cache equalled those without it, under updates and deletes, with the least and greatest `bigint` | None |
| Admission, promised snapshots, the age of WAL segments, frames copied in parts, the last fixes of splits and marks | Only read | None |
| The adoption of missed splits (44ce2a94) | Only read | None |
| Three changed tests | One no longer covered a plain `INSERT` that a truncation overtakes | It has its own test |

The history checker found no violation in 38,002 operations under 12 faults (seed 50541, 120 s, at 709159a0).

Seed 7200017 did not converge on a build shortly before 94bcc586, and reported no loss or wrong answer. A rebooted voter [waited for a destroyed one](../bugs/open/limits-of-disk-checks.md), which needs `nyala trust-disk`.
The simulated operator gives that only if every waiting replica of the server awaits a down member. A [removed replica of a split parent](../bugs/fixed/replication/disk-check-waits-for-split-parent.md) was listed too, until 6 s before the timeout.
Two of 1,500 later seeds failed the same way: 73000355 at 0f26d31e, where one voter had already deleted the parent, and 73100415 shortly before fe88a3c7. Both converge once the retention has ended.

## The memory of query tasks

With 12 runs at a time, `test_large_aggregation_states_and_responses[1024]` exceeded the limit in 6 of 48 runs, by up to 6%. The workers of a distributed query
reserved nothing for the blocks that they read, so their number was not limited by memory. With the reservation of a scan, 24 runs peaked at 0.86 to 0.97 of the limit.

## Review of ingest and of the changes after 7f2fcb07

A model that had not written them read `nyala ingest`, the statement list, draining, and most changes to timestamps, marks, views, storage and routing.
It showed each of these on unchanged programs. All are fixed, and an event that cannot be applied is now a dead letter.

| Part | Finding |
|---|---|
| PostgreSQL source | The reload of one table ignored the other tables' pending truncations, and lost the TOAST values of their changed keys |
| PostgreSQL source | An enum value that was added, used and renamed between two readings of the catalog kept its old label |
| PostgreSQL source | A key of type `bpchar` without a length failed the copy |
| Debezium | A change of the key stored NULL for an unavailable value |
| Debezium | An update added a second row if the table had no key, or if `before` had another key |
| Kafka | With `--ignore-unknown-columns`, Kafka Connect's wrapper stored rows of only the key |
| Statement list | Gateways with one address, such as the loopback address of two machines, replaced each other's statements |
| Statement list | A password in dynamic SQL was listed if an escape sequence preceded the keyword |

It missed the lost deletions and the placeholders that ccc4fc38 fixes.

| Further check | Result |
|---|---|
| 30 random histories of source DDL, key changes and kills of `nyala ingest postgres`, after its fixes | Equal to the source |
| 10,800 Kafka messages across splits, rewrites, rolled-back DDL, a backup and a restore, with and without a key | Each applied once |
| 958 results of 20 sessions that start the same views and clustered copies, under writes | Equal to the uncached ones |

## The last histories

They ran at d07a2691 on 12 cores, at a load average of about 100. The first three use the [black-box checker](histories-with-views-and-changes.md) and loop disks, and the others `tests/history`.

| Seed | Tablet servers | Faults | Operations | Violations |
|---|---|---|---|---|
| 80811 | 4 | 23, mostly power loss, packet loss, slewed clocks, and old and empty disks | 26,518 | Coverage: all three table swaps met other DDL and got 40001 |
| 80812 | 5 | 16 of all kinds, with a small cache | 39,444 | 0 |
| 80813 | 4, with two disks each | 18, mostly of single disks | 60,674 | Availability: [one commit was unknown](../bugs/fixed/transactions/idle-commit-after-truncation-is-unknown.md) |
| 80814 | 3 | 5 | | 0 |
| 80815 | 5 | 5 | | 0 |

None lost a write or gave a wrong answer. Neither did seed 80801 at a7610889, with 21 faults and 38,112 operations, or 1,000 simulator seeds from 808,000,000 at 33ca53fe.
The 22,000 seeds from 850,000,000 passed at 21eb8344. The planned 100,000 would have taken 27 core-hours.

| Scripts, at d07a2691 | Result |
|---|---|
| 204 of earlier bugs | 202 pass, including the two that need 0.2.0. The two with outdated setups pass when adapted |
| 19 of tools | All pass |
| 13 of operations | 12 pass, including the refused upgrade with 0.3.0. As before, a range drop fails a backup |

## Sanitizers and packages

The steps of `make sanitizer-test` ran on 7f2fcb07, at a load average of about 100. Every C++ test passed under ASan and TSan, and no sanitizer reported anything.
Of the SQL tests under ASan, 2,718 passed and two timed out: `test_a_new_leader_ends_the_dry_run_of_a_dead_client` and `test_insert_of_unordered_keys`.
So that target has not passed whole. Later code had only the sanitizer tests of `.ci/run`.

An unprivileged user ran the tutorial, the demo and the `smoke` profile from the archive and from the conda package. That package preceded `nyala ingest`.
