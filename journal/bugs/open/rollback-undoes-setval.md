# `ROLLBACK` undoes `setval` (open)

**Found by:** the [review of the promises](../../results/review-of-the-promises.md).

**Symptom:** After `BEGIN; SELECT setval('numbers', 50); ROLLBACK`, `nextval` returns 1, and in PostgreSQL 51.

**Cause:** `setval` runs `ALTER SEQUENCE ... RESTART`, so that no gateway keeps an older block.

**Failed fix:** In commit 245c499, the masters set the counter in place, and an entry that conflicts with no DDL made each gateway discard its
block. After `TRUNCATE`, the transaction also held the sequence's lock. Seventeen scripts of one session gave PostgreSQL's results. A review
then found these, all without a fault, and the change was undone:

| Case | Result |
|---|---|
| `RENAME; CREATE TABLE; setval(1)` beside an insert on another gateway | A repeated value in the renamed table |
| `TRUNCATE; setval(1)` stays open beyond the lock's 3 s | Another gateway inserts the new values beside the old rows |
| A backup during that transaction | The old rows with the new counter |
| A statement with `setval` is retried after a conflict | It sets the counter back over values that others have used |
| `setval` beside `ALTER TABLE` on another gateway | They wait for each other for 3 s, and `setval` gives 40003 |

An immediate `setval` is safe in PostgreSQL because table locks keep other sessions out, and no statement is repeated. Here a lock
excludes only its own gateway's sessions, and transactions fail more often. A fix needs table locks for the whole cluster first.

Repeating the `setval` after a rollback was not built: the abort callback can neither resolve a name nor report a failure.

**Test:** `tests/known_bugs/test_rollback_undoes_setval.py` is expected to fail. `tests/sql/ddl/test_setval.py` has the first four cases.
