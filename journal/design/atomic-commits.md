# Atomic commits

**Problem.** Version 0.2.0 accepted `BEGIN` and `COMMIT` and applied each row by itself. With no fault injected, 4% to 7% of
contended two-row transactions stayed half applied, 300 idempotent requests counted 592, two sessions both won one guarded
`UPDATE`, and a failed `COMMIT` kept its `TRUNCATE`. A gateway that was killed during a copy-and-swap left 0 of 1,000,000 rows.
The hard constraint is the main job: 250 batches a second of 1,000 Zipf keys, any two of which share their hottest keys.

## Ordering against intents

`bench/experiments/commit_protocols.cc` runs both protocols in virtual time on 48 tablets and 6 servers, with the benchmark's key
distribution, 64 connections, 0.25 ms per hop and 1.7 ms per log entry. It has no CPU time. It favors intents: every message takes
the same time, so all tablets see the transactions in one order and wound-wait never has to wound, and a waiting prepare costs no
second log entry. The bystander is a native one-row write to a healthy server. Times are in ms.

| Rows, offered per second | Protocol | Commits per second | Aborts per commit | Commit p50, p99 | Bystander p99 |
|---|---|---|---|---|---|
| 2, 2,000 | Ordered | 2,019 | 0 | 5.5, 9.3 | 6.8 |
| | Intents, wound-wait | 2,019 | 0 | 5.6, 11.4 | 5.4 |
| | Intents, no wait | 2,019 | 0.26 | 5.7, 91 | 5.5 |
| 20, 2,000 | Ordered | 2,019 | 0 | 7.6, 11.6 | 9.3 |
| | Intents, wound-wait | 518 | 0 | 7,506, 14,789 | 104 |
| | Intents, no wait | 233 | 3.0 | 8,870, 17,524 | 6.0 |
| 1,000, 250 | Ordered | 255 | 0 | 6.7, 10.4 | 7.8 |
| | Intents, wound-wait | 255 | 0 | 13.3, 44 | 15.6 |
| | Intents, no wait | 153 | 3.5 | 4,175, 9,558 | 6.6 |

With one server stopped for 300 ms of every second:

| Rows | Protocol | Commits per second | Commit p50, p99 | Bystander p99 |
|---|---|---|---|---|
| 2 | Ordered | 2,019 | 6.5, 289 | 265 |
| | Intents, wound-wait | 2,019 | 9.8, 288 | 165 |
| 1,000 | Ordered | 255 | 7.4, 297 | 289 |
| | Intents, wound-wait | 214 | 1,903, 3,374 | 384 |

Ordering was kept. An intent serializes the transactions of a hot key at one commit per log round, so the main job would sit at its
limit even in this model. The convoy is real: with two-row transactions, a bystander's p99 is 1.4 ms higher, and 100 ms higher beside a
stalled server. But on skewed keys intents have a convoy too, through the hot rows. Intents were not built into storage.

A wrong result on the way: wound-wait first showed 5 to 30 commits a second. The model took a tablet's keys all at once, so an old
transaction that needed two hot keys starved. Taking each key as it comes free gave the figures above.

## Flaws of the first design

A review and exhaustive models of a first draft found these before any code existed. The models reproduced the first seven. They treat a
tablet as a linearizable log, and have no restarts, leases or staging.

| Flaw | What the code does |
|---|---|
| Locks that last until execution deadlock with held unchecked transactions | The decision entry releases them |
| A late prepare and commit run again after every tablet has forgotten them | A step is ignored 2 minutes after its attempt began, and a record outlives that |
| The coordinator's commit arrives at a participant that is aborting the others | The home fences itself first |
| The one participant that has the commit is dropped | A tablet is closed, and deleted after its transactions have resolved |
| Two tablets execute equal timestamps in opposite orders, and storage refuses a repeated timestamp | Work at p is held too, ties go by transaction ID, and storage accepts equal timestamps |
| A decision stamped below C reorders execution | The leader adopts C before it appends the decision |
| A read sees an order at C, and the next one takes a lower clock and misses its lines | Choosing a snapshot waits for earlier prepares and covers their commits |
| A held native write has no retry record and applies twice | Retries are checked at execution |
| A column is dropped between p and C | The schema change waits for the prepared transactions |
| A hot key always has held work, so a vote never passes | A retry reserves its keys, by age |

## Departures from that design

- **One home instead of all-to-all termination.** A participant list in every prepare is quadratic: 1,000 rows on 3,000 tablets touch
  about 850, which would be 850 lists of 850 tablets. Only the home stores the list. The commit still goes to all participants at once,
  so it takes 4 round trips; sending it to the home first, as Percolator does, would take 6.
- **One record per coordinator, not per transaction.** At 20,000 two-row transactions a second, 2 minutes of records on 3 replicas would be 14
  million. An attempt with a higher sequence proves that the previous one has resolved everywhere, so it replaces its record.
- **Locked keys park a native write instead of refusing it.** Work of one tablet has promised no timestamp, so it can take that of the
  releasing entry. A refusal would have cost a retry delay, and a stream of voters could have starved it.
- **Pings instead of a timeout in the prepare.** The first draft scaled the participants' timeout with the transaction's size, which
  would let a dead coordinator of 10 million rows block for 20 s. A live coordinator now pings while it waits for votes.
- **The decision to delete a tablet is a log entry.** A local rule, that a replica may drop itself when its own log has nothing unresolved,
  is safe. But with one server down, a follower that dropped early left the leader without the majority to resolve the rest.
- **A recovery sends only the decision that the home's log holds.** One that sent its own conclusion could, after a pause of minutes, take
  a participant's forgotten commit for an abort.
- **Staged chunks go to a file at apply.** Holding them until a flush would need a second kind of write buffer in the scheduler.

## Found by reading the code

The simulator had passed with each of these. All but the last have a directed test that fails without the fix.

| Flaw | Fix |
|---|---|
| A parked write needs all its keys free at once, so overlapping votes could starve it. A staged transaction of one tablet needs every key | A vote conflicts with older parked work. Waits still point only from younger to older, so they form no cycle |
| The home crashes between its decision and sending it. The coordinator repeats its commit on a fenced participant, which takes that as activity and never asks the home | An ignored commit is no activity |
| A client that lacks a new column sends a row as unchecked, and the column makes it too large: that row fails and the others commit | The tablet refuses such operations of an earlier schema version |
| The catalog change times out, its retry meets a full disk, and the coordinator aborts while the first attempt commits | After an ambiguous attempt, a resource error is retried, and ends as an unknown outcome |
| The dry run kept the new cells of every key that occurs twice. A compare-and-set has a check and an update, so a large one was held in memory whole | It keeps them only until the key's last operation |
| The first staged chunk cannot be written. A later one creates the file under the first one's log index, and a running flush removes it as obsolete | The file has the index of the entry that creates it |
| A former leader answered "deleted, no effect" for a step in its log, if it had learned of the deletion meanwhile | It reports the unknown outcome |

## Checks

The simulator's ledger tables (`tests/simulation/ledger*`) compare every read with the commits at its timestamp. Each transaction writes a
marker row. For an unknown outcome, the marker's timestamp is found at the end by bisection with `unchanged_since`.

| Removed | First failing seeds, from 1 |
|---|---|
| The reader's wait | 6, 7, 8 |
| The fence | 16, 377, 900 |
| The locks | 3 of the first 438 |
| The commit timestamps in the latest snapshot | None of 1,000 |

The last needs clocks that differ by more than a round trip on servers that exchange no frame, which a cluster of 6 lacks. A directed test with one replica per tablet
fails without it. The simulator found one bug in the first 7,000 seeds: a staging step whose attempt time had expired failed the transaction instead of being repeated.
