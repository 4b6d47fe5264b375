# A row lock that leaves no new version is unnoticed (open)

**Found by:** The generated comparison of two sessions, in 7 of 9 seeds, and by reading the fix of [the parent
row](bug-updates-of-parent-row-do-not-serialize.md).

**Symptom:** Transaction A writes a row and reads other rows. B changes those, and also takes what is a lock on A's row
in PostgreSQL: an upsert that skips it and that no query follows, or an insertion and a deletion of the key that A
inserts. Both commit. No write is lost, but A has missed changes that it would have waited for.

**Cause:** A's commit compares the row's version or absence, and B leaves both as they were.

**Fix:** None. Rewriting every row that an upsert skips would turn each outdated event of a guarded stream into a write,
and fail `REPEATABLE READ` transactions that PostgreSQL commits. The version of a deleted row cannot be used, because
each replica compacts it away at another time. The generated comparison ends its second transaction with a query, and
has no deletions.

**Test:** `tests/known_bugs/test_lock_without_change_is_unnoticed.py`, an expected failure.
