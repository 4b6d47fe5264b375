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
