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
observe. A holder whose reservation was broken can still show values until it notices, unless every statement checks. Untried: that second
kind, with a timeout that doubles at each break of a key.

**Errors after the limit of predictions.** Every fifth update of one transaction violated a `CHECK` in its savepoint, without any other writer.

| After 50,000 rows | 5,000 updates | 10,000 updates | Result |
|---|---|---|---|
| The error stays | 4.8 s | 7.8 s | A conflict shows only at the commit |
| Predictions continue (kept, despite the cost) | 31 s | 85 s | Right, but each error reads all written rows |
| Every such error is 40001 | 4.5 s | 10 s | 1,887 of 2,000 real violations became 40001, and would in every retry |

**Test.** `tests/known_bugs/test_differences_from_postgresql.py`, as expected failures, and
`test_an_error_of_a_conflict_is_40001_after_many_errors` in `tests/sql/transaction/test_rolled_back_locks.py`.
