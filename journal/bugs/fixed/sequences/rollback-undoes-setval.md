# `ROLLBACK` undid `setval`

**Found by:** the [review of the promises](../../../results/review-of-the-promises.md).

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
excludes only its own gateway's sessions, and transactions fail more often. We guessed that a fix needs table locks for the whole cluster.

**Fix:** `setval` stays a restart, so nothing changes for a commit. A rollback copies the transaction's last state to the counter that the
sequence has again. The masters accept that write only while the sequence's lock lasts, so no gateway has a block. A statement that took no
lock takes it during the rollback. The abort callback needs no name, only the counter's ID, and reports a failure as a warning.

| Option | Result |
|---|---|
| Store the value in the lock, and apply it however the lock ends | Not built. `TRUNCATE; setval(1)` that loses its lock would put new values beside the old rows, as in the second case above |
| Apply it at every rollback | Not built. The same, after a 40001 that PostgreSQL would not have raised, and a retry would apply it twice |
| **Write a forward move at once, and a backward move only at a rollback that the cluster has not caused** | A forward move cannot repeat a value, so it also survives a lost lock and a killed gateway |

The first version also kept a backward move when the postmaster was killed, because its backends still ran their abort callbacks. An existing
test then got a used value. The end of a session by the gateway now counts as a failure of the cluster.

**What still differs:** Such a failure undoes a backward `setval`. [A later fix](failed-statement-undoes-setval.md) keeps the forward ones. A `setval` in a rolled-back
savepoint after an uncommitted `ALTER SEQUENCE` without `RESTART` has no counter of its own to go to. Stored in the committed one, it
outlasted the rollback of both, so `nextval` and `COMMIT` give 0A000 instead. The first list of failures lacked 0A000: after
`DELETE; setval(1, false); CREATE UNIQUE INDEX`, the rows came back and their values were repeated.

**Cost:** One or two more master calls per `setval` in a transaction block, and one per rollback. On a machine with a load of about 100, medians
of three alternating runs were 39, 48 and 67 ms for `BEGIN; setval; ROLLBACK`, against 14, 30 and 44 ms before. For 200 sequences they were
8.5 to 10.4 s, against 2.7 to 8.1 s.

**Test:** `tests/sql/ddl/test_rolled_back_setval.py`. `tests/sql/ddl/test_setval.py` has the first four cases of the failed fix.
