# Remaining differences from PostgreSQL (open)

**Found by.** The [review of the promises](../../results/review-of-the-promises.md), and a reading of the fixes to row locks.

| Difference | Cause | What was considered |
|---|---|---|
| A block gives 40001 after other open or rolled-back transactions have written a million other keys of its tablet, or 2,000 an hour earlier | [Row marks](../fixed/transactions/rolled-back-write-shows-earlier-value.md) are bounded, and an evicted one covers all keys | Marks in the tablet's store would be exact, but need their own compaction |
| A savepoint with a write and a query is rolled back, another session truncates the table or [uses the inserted key](../fixed/transactions/later-use-hides-lock-of-absent-key.md), and the commit gives 40001 | The truncation removes the history that [confirms the reads](../fixed/transactions/rolled-back-write-causes-no-conflict.md) | Accepting such a commit let a wrong total be stored |
| An inserted row with a duplicate key gives the error of a user-defined function or a subquery in `RETURNING`, not 23505 | `RETURNING` is evaluated before the key is checked | After the error of a built-in expression, the keys are now read. A function's error can hold resources that only a rollback releases, and a read before each row would slow all such inserts. The statement fails either way |
| Since fixed: after many errors in the savepoints of a large transaction, a conflict could show as a function's own error. The commit still gives 40001 | [Predictions](../fixed/transactions/conflict-shows-as-error-in-block.md) stopped after 50,000 rows | The limit is removed. Without it, 1,000 errors among 5,000 updates took 32 s instead of 2.5 s |

## Attempts that failed

**Errors after the limit of predictions.** Every fifth update of one transaction violated a `CHECK` in its savepoint, without any other writer.

| After 50,000 rows | 5,000 updates | 10,000 updates | Result |
|---|---|---|---|
| The error stays | 4.8 s | 7.8 s | A conflict shows only at the commit |
| Predictions continue (kept, despite the cost) | 31 s | 85 s | Right, but each error reads all written rows |
| Every such error is 40001 | 4.5 s | 10 s | 1,887 of 2,000 real violations became 40001, and would in every retry |

**Test.** `tests/known_bugs/test_differences_from_postgresql.py`, as expected failures, and
`test_an_error_of_a_conflict_is_40001_after_many_errors` in `tests/sql/transaction/test_rolled_back_locks.py`.
