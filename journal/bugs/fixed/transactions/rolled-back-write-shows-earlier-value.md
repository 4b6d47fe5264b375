# A write that was rolled back showed a row's earlier value

**Found by.** The [review of the promises](../../../results/review-of-the-promises.md).

**How it showed.** Block A incremented a row from 0 and stayed open. B incremented it with `RETURNING`, saw 1, and rolled back after A had committed.
PostgreSQL would have made B wait and show 2. An error or a row count of B could show the same.

**Cause.** No tablet knows of uncommitted writes, and a rollback has no step that could fail.

**Fix.** [Row marks](../../../../docs/internals/transactions.md#row-marks). The later writer leaves the record, not the earlier one, so an upsert still sends no write
before its commit, and nothing expires. B commits a mark and then reads. A's commit is rejected if a mark of another session follows A's write. Either A's vote precedes
the mark in the tablet's log, and B's read waits for A's decision, or it follows and sees the mark. Waiting is only advisory: it avoids conflicts, and its doubling ends
the livelock of the second attempt below. An autocommit statement marks only when it is about to report an error or has rolled a write back.

The first version kept the marks of committed transactions, reduced a mark of over 4,096 keys to their range, and let an evicted mark cover all keys.
It passed the tests of transactions, but a review wrote 12 schedules that PostgreSQL commits, and 10 failed. Two large blocks on disjoint keys both got 40001.
An upsert failed after 2,200 committed updates of another key, and a blind increment after a committed compare-and-set of another column. A session that
repeated a skipped write renewed its priority and starved the others. Marks also never left a tablet's memory. So a commit now removes its marks, all marks
are exact, and old ones are evicted.
A million-row insert in a block also took twice as long, because it sent all its keys as marks.

The history checker found one more: blocks of unconditional upserts got 40001, although they are promised never to conflict. Such a block is told nothing
about its rows, so its upserts count as executed at its commit. They check marks only if a read has followed one. So a write can still see the earlier value
of a row after such an upsert has returned, where PostgreSQL would wait. Preventing that needs a record per upsert, or a conflict for its block.

**Cost.** A write that reads its rows in a block takes a commit more, and so does an autocommit error that depends on a row.
`bench/experiments/contended_blocks.py` counted the commits of the first version on one row in 5 s, on three local servers. These are three alternating runs in wall time,
on a machine with twice as many runnable threads as cores:

| Block | Sessions | Idle before `COMMIT` | Before | With marks | 40001 before | 40001 with marks |
|---|---|---|---|---|---|---|
| Upsert | 1 | 0 | 1,873, 2,246, 1,730 | 2,680, 1,914, 2,172 | 0 | 0 |
| `UPDATE ... RETURNING` and a query | 1 | 0 | 900, 979, 848 | 645, 603, 616 | 0 | 0 |
| The same | 8 | 20 ms | 162, 180, 161 | 160, 159, 156 | 1,063, 1,203, 1,036 | 0 |
| The same | 2 | 1 s | 4, 4, 4 | 4, 4, 4 | 5, 5, 5 | 5, 5, 5 |

An idle block that wrote a row without a query used to commit after another's rolled-back `RETURNING` or compare-and-set of that row. It now gets 40001, so that expectation of
`test_a_rolled_back_write_conflicts_with_a_lock` changed.

**Limits.** The second version marked at most 16,384 keys and ignored evicted marks, which left the wrong answer beyond those bounds and after a `TRUNCATE`.
Now each limit [gives 40001](../../open/differences-from-postgresql.md). That is rare, because commits remove marks and the capacity is 32 times larger.

**Test.** `test_row_marks.py` and `test_concurrent_blocks.py` in `tests/sql/transaction`, the tests of marks in `tests/scenario/client/transaction_test.cc`, and the simulator's ledger.
Of 300 new seeds none failed. Without the vote's check, 7 of 40 did in the first version.

## Memory and hot rows

With a fixed capacity of 8 MiB per tablet, a block that inserted 20 million rows into 24 tablets left 160 MB of marks on a server with 256 MiB. Its commit failed, and the
server rejected every write as long as the marks stayed, which no log entry ended. The capacity must be equal on all replicas, so the leader now logs it with each step
that has operations, from its own budget. An idle tablet with many marks advances its log time, so that they expire.

Four sessions wrote one row in blocks for 3 s. Two incremented it blindly, which never failed in 0.4.0. With marks, 70% to 85% of those commits got 40001 if the other two ran
`ON CONFLICT DO NOTHING` or updated another column with `RETURNING`. The first now has a mark that no update conflicts with, and the second waits for recent blind writes.
Commits and failures of all four sessions, in one run each on a loaded machine:

| The other two sessions | Without marks | With marks | With this change |
|---|---|---|---|
| Increment blindly too | 2,827, none | 1,027, none | 1,145, none |
| `ON CONFLICT DO NOTHING` | 1,473, none | 333, 139 | 1,158, none |
| `RETURNING` | 1,309, 402 | 342, 131 | 462, none |

On a loaded machine, `test_idempotent_requests_count_once` then got 40001 once. Two blocks inserted one key over 0.1 s apart, and the later one's mark rejected the earlier commit,
where 0.4.0 gave one of them 23505. That commit now polls the key for up to 3 s, and is sent again if the row appears.

## Attempts that failed

Each was built and run once on real processes, on a busy machine.

**A lock from each statement.** Every write in a transaction block committed a lock of its keys before it returned, so that an earlier
holder gets 40001. That gave the known test's case a right result, but failed in two ways:

- A holder that has run no query does not check for locks, so both transactions still showed the same value.
- The last statement wins instead of the first commit, so retries abort each other. Eight sessions that update one row, run a query
  and commit 20 ms later made 21 commits in 5 s instead of 165.

Letting the first writer win needs a lock that lasts while its client is idle, which the design excludes.

**A reservation from each statement.** A later writer waits for it, and breaks it after 0.7 s of idleness, which gives its holder 40001.
This one was not built: `bench/experiments/statement_reservations.py` emulates it in a client of a real cluster, with one replicated write
per reservation. Commits in 5 s on one row, in three alternating runs:

| Sessions | Idle before `COMMIT` | Without reservations | With them |
|---|---|---|---|
| 1 | 0 | 1,463, 1,249, 1,736 | 876, 744, 1,254 |
| 8 | 20 ms | 214, 194, 189 | 199, 168, 169 |
| 2 | 1 s | 4, 4, 4 | 0, 0, 0 |

Waiting cures the previous attempt's collapse, but only below the timeout. Above it, each retry breaks the other's reservation and nothing
ever commits. The existing reservations also delay native writes and upserts, so this needs a second kind that only transaction blocks
observe. A holder whose reservation was broken can still show values until it notices, unless every statement checks.

**Write intents.** That second kind was built in one gateway's shared memory, as 65,536 hashed slots, so it had no message and no leader to lose.
A block takes a key's intent before the read that its write makes anyway. A later block waits, and breaks the intent after 0.7 s of idleness,
doubled at each break of the key. A broken holder gets 40001. The doubling ends the livelock. Commits in 5 s, in three alternating runs:

| Sessions | Idle before `COMMIT` | Without intents | With them | 40001 without | 40001 with |
|---|---|---|---|---|---|
| 1 | 0 | 1,711, 1,126, 1,408 | 2,205, 1,662, 1,608 | 0 | 0 |
| 8 | 20 ms | 184, 195, 184 | 200, 196, 205 | 1,226, 1,286, 1,209 | 0 |
| 2 | 1 s | 4, 4, 4 | 4, 4, 4 | 4, 4, 4 | 1, 1, 1 |

The machine was busy, and the first row's difference is unexplained. Intents fix only two of six forms, because autocommit statements
and unconditional upserts are exempt. In each form, an open block has changed a value from 0 to 1:

| The open block | The write that is rolled back | With intents |
|---|---|---|
| `UPDATE`, with or without a later query | `UPDATE ... RETURNING` in a block | Right: the holder gets 40001 |
| An unconditional upsert, with or without a later query | The same | Wrong: it increments 0, and the holder commits |
| `UPDATE` and a query | Autocommit `SET value = 10 / value` | Wrong: 22012, and the holder commits |
| `UPDATE` and a query | An autocommit `DO` that raises the returned value | Wrong: it increments 0, and the holder commits |

The rule for broken intents also contradicts tests of `tests/sql/transaction`, of which 18 failed. `test_a_rolled_back_write_conflicts_with_a_lock`
requires an idle holder without a query to commit after another block has written its key. Two blocks that blindly increment one row both commit today,
and with intents the idle one gets 40001. The other failures were not diagnosed, and there was no valid control run. Likely causes are slot collisions,
which a load of 30,000 rows makes common, and intents that outlive the rollback of their savepoint.

Intents in a leader's memory were not built. An open block commits today after every tablet server has restarted in turn, and would get 40001
if a lost intent failed it. So a leadership transfer would have to carry the intents.

Untried: a break that fails its holder only if the breaker showed something that depends on the row, intents for upserts from their block's
first query on, and a break by each autocommit statement that is about to report an error.

## Large statements

Each replica looked up the row of every mark, sorted the marks' hashes by comparisons, and intersected two marks by binary searches. It now skips the
lookups, and uses a counting sort and a merge. A blind update also no longer indexes its own keys in the gateway. These changes were measured together.
CPU seconds for a million rows in a block, in six alternating runs at a load average near 100:

| | Servers before | After | Gateway before | After |
|---|---|---|---|---|
| `INSERT` | 2.7 to 2.9 | 2.0 to 2.3 | 0.5 | 0.5 to 0.7 |
| Blind `UPDATE` | 3.0 to 3.9 | 2.4 to 3.6 | 1.5 to 2.0 | 1.5 to 1.8 |

That recovers only a part. Such a statement still waits for 31 commits of marks in sequence. Next: send one batch's marks while the source produces the next batch.
