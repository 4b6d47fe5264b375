# `ROLLBACK` undid `setval`

**Found by:** the [review of the promises](review-of-the-promises.md).

**Symptom:** After `BEGIN; SELECT setval('numbers', 50); ROLLBACK`, `nextval` returned 1, and in PostgreSQL 51. Conversely, a retried
statement added to the `setval` of its aborted attempt on a temporary sequence.

**Cause:** `setval` ran `ALTER SEQUENCE ... RESTART`, so that no gateway kept an older block.

**Fix:** The masters set the counter in place, and append an entry that makes each gateway discard its block. Like that of a
[sequence's lock](bug-uncommitted-restart-repeats-values.md), it conflicts with no DDL, including the transaction's own. The counter
records the entry's position, which has these uses:

| Hazard | Prevention |
|---|---|
| One gateway returns new values while another uses its old block | A gateway's first reservation waits until the entry is in force |
| A reservation from before the `setval` finds the same value afterwards | The comparison includes the position |
| A cancelled request arrives after a later `setval` | It is refused unless its gateway had applied the stored position |
| A recovery of the masters has lost reservations | A position after the recovery confirms the sequence |
| A backup has rows from before a backward `setval`, and the counter from after it | The entry keeps the replaced value, which the backup takes |

After `TRUNCATE`, PostgreSQL's table lock keeps inserts away from the new values. Here the transaction takes the sequence's lock instead,
and its commit logs an `ALTER SEQUENCE` without effect, whose replay fails the open inserts that have old values.

After `ALTER SEQUENCE` in the same transaction, PostgreSQL rolls `setval` back too, so that one is still a restart. Unlike in
PostgreSQL, a rollback to a savepoint between the two also undoes it, unless the `ALTER` was a `RESTART`.

A retry restores a temporary sequence to its state before the first `setval`. Others may have used a permanent one meanwhile, so a
statement that has read its counter and then set it fails with 40001 instead.

Repeating the `setval` after a rollback was rejected: the abort callback can neither resolve a name nor report a failure.

**Cost:** A program that relied on the rollback must use `ALTER SEQUENCE ... RESTART`. A value out of bounds gives PostgreSQL's 22003
instead of 22023. In return, a starting gateway replays no `setval`, and backups omit them.

**Test:** `tests/sql/test_setval.py`. `test_sequence_restarts.py` now runs its `setval` after an `ALTER SEQUENCE`, with the same assertions.
