# Remaining differences from PostgreSQL (open)

**Found by.** The [review of the promises](../../results/review-of-the-promises.md), and a reading of the fixes to row locks.

| Difference | Cause | What was considered |
|---|---|---|
| A write that is later rolled back shows a row's earlier value, where PostgreSQL would have waited for the row's uncommitted writer | No tablet knows of uncommitted writes | A savepoint's writes [became locks of their commit](../fixed/transactions/rolled-back-write-causes-no-conflict.md). That leaves a `ROLLBACK` of the whole transaction, a holder that commits first, and the lock of an absent key that its tablet has forgotten. Reads that disagreed under such a write go unnoticed if DDL changes or drops its table, or if the transaction also inserts there and both the row and its history are gone. The first has no step left that could fail. It needs a lock from each statement on, which an idle client would then hold |
| A savepoint with a write and a query is rolled back, another session truncates the table or [uses the inserted key](../fixed/transactions/later-use-hides-lock-of-absent-key.md), and the commit gives 40001 | The truncation removes the history that [confirms the reads](../fixed/transactions/rolled-back-write-causes-no-conflict.md) | Accepting such a commit let a wrong total be stored |
| Since fixed: after many errors in the savepoints of a large transaction, a conflict could show as a function's own error. The commit still gives 40001 | [Predictions](../fixed/transactions/conflict-shows-as-error-in-block.md) stopped after 50,000 rows | The limit is removed. Without it, 1,000 errors among 5,000 updates took 32 s instead of 2.5 s |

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

**Errors after the limit of predictions.** Every fifth update of one transaction violated a `CHECK` in its savepoint, without any other writer.

| After 50,000 rows | 5,000 updates | 10,000 updates | Result |
|---|---|---|---|
| The error stays | 4.8 s | 7.8 s | A conflict shows only at the commit |
| Predictions continue (kept, despite the cost) | 31 s | 85 s | Right, but each error reads all written rows |
| Every such error is 40001 | 4.5 s | 10 s | 1,887 of 2,000 real violations became 40001, and would in every retry |

**Test.** `tests/known_bugs/test_differences_from_postgresql.py`, as expected failures, and
`test_an_error_of_a_conflict_is_40001_after_many_errors` in `tests/sql/transaction/test_rolled_back_locks.py`.
