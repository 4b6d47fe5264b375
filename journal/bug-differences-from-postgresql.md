# Remaining differences from PostgreSQL (open)

**Found by.** The [review of the promises](review-of-the-promises.md), and a reading of the fixes to row locks.

| Difference | Cause | What was considered |
|---|---|---|
| A floating-point key stores -0 as 0 | Equal keys must be equal bytes, and key columns are decoded from them | The sign would have to travel with every insert, beside the key. No code was tried |
| A write that a savepoint rolls back does not fail the row's other holder, who has missed the transaction's other changes | Nothing of it reaches the tablet | It could become a [lock](bug-lock-without-change-is-unnoticed.md), but the rollback callback may not fail, and so cannot read spilled rows. No code was tried |
| In a transaction block, user code can raise its own error on reads that disagree, before the commit would give 40001. The transaction has no effect | Only [duplicate keys and autocommit statements](bug-conflict-surfaces-as-unique-violation.md) ask for conflicts | Asking at every error makes a loop with savepoints quadratic |
| A row that is inserted and deleted again does not fail its key's other holder, if 1,024 more rows of its tablet come and go before that commits | The tablet [forgets their keys](bug-lock-without-change-is-unnoticed.md) | Failing every such commit [starved inserts](bug-other-keys-starve-insert.md). Keeping the deleted rows through merges would fill a queue table |

**Test.** `tests/known_bugs/test_differences_from_postgresql.py`, as expected failures.
