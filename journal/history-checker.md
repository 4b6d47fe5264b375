# The history checker for real processes

**Problem.** A checker that has only ever passed proves little. Its unit tests show that it rejects invented
histories, but not that the workload and the faults would provoke a real defect.

**Method.** Each safeguard was removed by a patch of one to three lines in a scratch copy of a91c3f3; the product has no
such switch. The local runs had 3 tablet servers on one loaded machine. The others had 5 machines of 2 cores, with a
power loss that drops unsynced writes and with clocks set by `date`.

| Removed | Patch | Faults | Violations |
|---|---|---|---|
| Retry record | `TabletState` does not call `record_write` | `kill_minority` | 1,328 `exactly_once`; the first is a repeated sequence number of the producer |
| Old-disk check | `is_claim_outdated` and the masters' two position checks return false | `restore_tserver_disk` | 41 `durability`, 42 `exactly_once`, 172 `linearizability`, 247 `snapshot`, 29 `majority`; `nyala check` fails too |
| Leadership confirmation | `ReadWaiters` treats every round as acknowledged | 11 of `pause_minority` | **None** |
| | | 3 more | 27 `linearizability`, 32 `snapshot` |
| | | 8 isolations of a deposed leader | 3 `linearizability`, 33 `snapshot` |
| Clock ceiling | The clock restarts from zero | Every server killed, clocks set back 1 hour | `coverage`: the servers abort on an entry that is older than its predecessor |
| | The clock restarts from the newest entry in the WAL | The same, 10 times | **None** |
| | | 12 times, frozen at one instant first, with `--delay 0.3` | 71 `snapshot`: writes commit below a snapshot that was read before the restart |
| WAL sync | No `O_DSYNC` and no `O_DIRECT` | Power loss of all machines | `coverage`: the servers find their WALs empty and take new identities, so no read succeeds |
| Data file sync | No `fdatasync` of tablet files | The same | `coverage`: the replicas' files have no footer |

## What had to be strengthened

**A pause rarely exposes a missing confirmation.** The resumed leader learns the new term within about a round trip, so
only a read that is already in its socket can be stale. My first idea was a reader that rotates through 32 clients, so that
some still have the old route. It caught nothing in 13 pauses or in 6 isolations, and was removed. What works is to keep
the news from the old leader: `isolate_deposed_leaders` pauses its peers and then resumes it. That exposed the defect in 5
of 8 injections, so the fault does it to three servers in turn.

**A busy log hides a missing ceiling.** The ceiling matters only for a snapshot above every logged entry. Under load, or when
the servers die 100 ms apart and the survivors hold elections, the newest entry is always later. The run needs sparse
operations and servers that stop at one instant. Unpatched servers pass the same schedule.
`make test` cannot set clocks, so there only the simulator covers this.

**Lost syncs show as unavailability,** because the old-disk check and the checksums refuse what is left. The power loss of
these machines keeps `O_DIRECT` writes, so it cannot tear the real WAL. It tests the other files, and torn WAL writes
are tested by the simulator and `wal_test` only.

## Catalog changes

A row's value identifies its writes only if no earlier ones vanish, which `TRUNCATE` breaks. So removals use a second
table, in which each key is written once. The same row checks apply, and a read may lack a row only if a removal can lie
between the two. A read that contains one row from before a removal precedes it, and must contain them all.

## Transactions

**Problem.** The row workload writes one table, and its checks treat each row alone, so it passes a transaction that is half applied.

| Option | Why, or why not |
|---|---|
| Transfers with a constant total | Shows a partial commit, but not a lost, repeated or reordered one |
| A journal row per transaction | Identifies them all, but adds a second table to every one, so no autocommit statement or one-tablet commit is tested |
| A power of 4 per transaction, 30 to a group of keys | Chosen. A counter is the set of its transactions, a repeated one shows as a digit 2, and a `RETURNING` value names its exact predecessors |

Reads, timestamps, real time, returned values and guards each add edges to one graph per group, and the kind that closes a cycle names the
check. Real time orders only transactions that share a row: with skewed clocks, others may commit in either order.

The safeguards of the commit protocol were removed in a scratch copy, as above.

| Removed | Patch | Run | Violations |
|---|---|---|---|
| The reader's wait | `has_reached_target` returns true | The local test that kills and pauses gateways, 31 s | 16 `durability`, 9 `snapshot`, 2 `guard`, 1 `atomicity`, 1 `linearizability` |
| The fence | `commit_work` ignores `is_fenced` | Separate machines, 3 recorders, 70 s. Servers delay packets by 20 to 40 ms, and both gateways pause for 0.7 to 1.1 s, again and again | 170 `not_applied`, 64 `exactly_once`, 15 `snapshot`, 3 `atomicity`. None with the fence, in 100 s |
| The prepare's sync | A replica counts a prepare as durable once the entries before it are | Simulator, seeds 1 to 2,000 | P6 in seeds 1065 and 1333, which pass with the sync |
| | | Separate machines, 4 recorders, 4 power losses of all servers, 3 of 5 disks capped at 30 operations a second | **None** |
| | | `test_prepare_durability.py`: two servers with one replica each. One server's WAL thread is stopped, and the server is killed after the commit | 7 or 13 of 20 rows committed, in both cases |

**The fence needs a timed pause.** The coordinator's commit must arrive after the fence and before the abort, so the schedule
ends each pause near the 0.7 s timeout and widens that interval with delays. `make test` has no such delays; there the simulator covers it.

**A missing sync of the prepare is nearly invisible.** The commit entry follows in the same WAL, and its sync covers the prepare before the
client is answered. Harm needs one participant's commit to be durable while a majority of another's replicas lose the prepare.
The first patch failed 11 of 200 seeds, but only on an assertion that it had broken itself: it evicted entries that were not yet on disk.

**Found.** Neither defect needed a fault, and both are fixed. The check `undefined_table` now covers them.

| Defect | Frequency |
|---|---|
| Dropping any table failed `REPEATABLE READ` transactions on other tables with 42P01, because their snapshot asks the leaders of all tables | 194 times in 90 s |
| During a copy-and-swap, a query on another gateway got 42P01 for the swapped name | 4 times in 50 swaps |

**Run time.** The outage tests also run the ledger, at no measurable cost: two of them took 66 s with it and 65 s without, on 2 cores of a
loaded machine. The two tests with DDL in transactions add 60 s.

## Pipelines, optimized queries and earlier snapshots

**Problem.** The Python package awaits each write, so no history had a merged log entry. The tables were too small for the scan cache, an index or an
exchange. And the ledger's scans covered three tables, so none took a snapshot before an undecided prepare.

A C++ program now pipelines bursts of writes to 12 new keys, and the checker replays their outcomes. The optimized queries are compared with plain ones at the same
snapshot, since the other checks already cover plain scans. Each safeguard was removed from e620cd2 in a scratch copy.

| Removed | Run | Violations |
|---|---|---|
| A write's offset in the outcomes of a merged entry | `--pipelines`, 48 s | 1,752 `session_order` |
| The cache's comparison of the last change | `--queries`, 50 s | 29 `query_result` |
| An index lookup's search of the unflushed updates | `--queries`, with the index created before the load | **None** |
| | With the index created after the load | 62 `query_result` |
| The last visible timestamp, in the choice of a snapshot | A paused majority | **None** |
| | Killed and paused gateways | 1 `linearizability` |
| | Simulator | P2 in 12 of 400 seeds |
| The last committed timestamp, there | A paused majority, and 400 seeds | **None** |
| Both | A paused majority | **None** |
| The last committed one, and without a pending transaction both | Simulator | P2 in 15 of 200 seeds |

**An index without a flush is not used.** In a run of under two minutes nothing flushed the table, so both queries scanned it. `CREATE INDEX` on existing rows causes a flush.

**An early snapshot is wrong only while one tablet is slow.** Another tablet must acknowledge a later write meanwhile, and a read must follow. A local sync ends
sooner than a Python client can do both, so the simulator is the effective test.

## Merges

After six minutes under faults with a 256 MiB limit, the servers' counters showed hundreds of flushes and no merge
compaction: the workload's rows all stayed in the tail rowset. One client now inserts and deletes 5,000 unread rows about
twice a second, which gives 9 merges per server in 30 s.

## Run time

Each of the 18 runs had its own cluster, and spent about 15 s on starting, loading and the final reads: 515 s in all, on a
loaded machine. Merging the faults into 8 runs took 421 s on 2 cores, but a review found it weaker in three ways: shared random
draws made one fault corrupt 1 byte instead of 16, a later restart could hide a blocked client, and no server was
decommissioned right after another was added. Each fault has its own run again.

## Defects that the added operations found

| Defect | Found by |
|---|---|
| A scan at a timestamp before a range was dropped lacked that range's rows. It had fetched its routes before the range was fenced, with an `earliest_snapshot` from the master's lagging clock | `snapshot`, in a single read among all the runs |
| A held snapshot, taken through a handle that lacked a new range, missed that range | The recorder with `--change-catalog` |
| A row stream retried the tablets of a dropped range forever, and its lock blocked DDL | A blocked client, in 2 of 2 runs on separate machines |
| Running clients and gateways never learned a new master's address, so DDL failed while it led | `replace_master` |
| After a master was removed, another that restarted with the old address list waited forever | `replace_master` |

All five are fixed. The other failures were the test's. Its DDL met documented behavior: a client with an outdated schema needs the masters, a
gateway's catalog can be late, and `nyala check` fails on a table that is being truncated. And the recorder stopped early when
its own machine's clock jumped, because `Event.wait` follows the wall clock in this build of Python.

## Results for 0.3.0

**Found.** In `history stress` with seed 105, an autocommit statement got 40001: its gateway's proxy workers were paused while another gateway swapped its table.
The replay's recovery conflict stayed pending, and was raised between two attempts. Commit e25eed7 fixes that.

Commit b0681b5 then had no violation, and `nyala check` passed after each run.

| Run | Faults | Checked |
|---|---|---|
| Separate machines, 13 minutes, about 7 of them with faults | Power loss of one machine, of all servers, and of all servers and gateways; partitions, also one-way, of gateways and without a majority; packet loss and delay; two slow disks; paused servers and gateways; paused and killed proxy workers; a wiped and a restored disk, each with only a lagging peer; clocks wrong by hours, also across a power loss | 155,571 writes and 142,035 reads; 37,985 transactions, of which 26,744 were acknowledged; 1,340 DDL transactions and 22,313 probes; 938 catalog changes; 635,520 pipelined rows; 12,804 compared queries |
| 6 of `history stress`, 6 or 7 minutes each | Random, with the seeds 107 and 201 to 205 | The same kinds |

The first had 5 tablet servers and 3 masters on 5 virtual machines, 2 gateways on 2 more, and 4 recorders on another. No disk was full. The simulator
[failed 3 of 100,000 seeds](simulation.md#100000-seeds-for-030).

A rehearsal rebooted every server and restored one disk at the same time. The others then waited for `nyala trust-disk`, as designed, and nothing was lost after it.

## Earlier results

On separate machines, commit af9255b had no violation in 280 s, and `nyala check` passed afterwards. Two recorders ran with
`--transactions`, one also with `--ddl-transactions --history-window 10`. There were 5 tablet servers and 3 masters on 5 virtual
machines, 2 gateways on 2 more, and the clients on another.

| Faults | Checked |
|---|---|
| Power loss of one machine, of all servers, and of all servers and gateways; wiped and restored disks of masters and tablet servers, also with only a lagging peer; partitions, also one-way and of a gateway from the masters or from all servers; paused gateways; a slow server with packet loss; clocks wrong by hours | 19,647 transactions, of which 14,572 were acknowledged; 671 DDL transactions and 11,582 probes; 39,705 writes and 34,139 reads of the main table |

In 100,000 simulator seeds of commit 82a65d0, no write was lost and no read was wrong. 17 seeds failed with an error
while a link was broken. In one more, a producer's retry after a clock jump of 12 days reported its applied rows as `kSkipped`
([the journal](simulation.md#100000-seeds-with-atomic-commits)).

These runs of commit a9f9742, before atomic commits, found no violation, and `nyala check` passed after each one on real
processes.

| Run | Faults | Checked |
|---|---|---|
| Simulator | All of its faults | 100,000 seeds from 5,000,000 |
| 5 of `history stress`, 8 minutes each | Those above, in random order | 302,515 writes, and the reads among them |
| Separate machines, 256 MiB per server, 340 s | Power loss of one machine and of all; partitions, also one-way and without a majority; wiped and restored disks of a master and of a tablet server; all disks full | 39,842 writes and 38,049 reads; 228 answers and 1.2 million rows of a concurrent `nyala bench` |
| Separate machines, 96 MiB per server, 340 s | Power loss of one machine and of all; partitions; packet loss; clocks wrong by hours, also across power loss; a replaced machine | 73,544 writes and 61,294 reads |

The last two had 5 tablet servers and 3 masters on 5 virtual machines, and 2 more with a gateway and clients. Both used
`--change-catalog --history-window 10`, and also killed, paused and restarted servers at random. Their power loss drops
unsynced writes but keeps `O_DIRECT` ones, so only the simulator and `wal_test` tear the WAL.
