# A row lock that left no new version was unnoticed

**Found by.** The generated comparison of two sessions, in 7 of 9 seeds, and a reading of the fix of [the parent
row](../sql-writes/updates-of-parent-row-do-not-serialize.md).

**How it showed.** Transaction A wrote a row and read other rows. B changed those, and also took what is a lock on A's
row in PostgreSQL: an upsert that skipped it, or an insertion and a deletion of the key that A inserted. Both committed.

**Cause.** A's commit compared the row's version or absence, and B left both as they were.

**Fix.** A skipped upsert stores its timestamp in a hidden column, which only the checks of locks read. Rewriting the
row instead would fail `REPEATABLE READ` transactions that PostgreSQL commits. A deleted row cannot carry a version,
because each replica compacts it away at another time. So a store keeps the insertion times of its newest deleted rows
as a function of the log, in its manifest. Ordering them by insertion, and not by deletion, keeps the deletion of old
rows from causing conflicts.

**Cost.** A skipped SQL upsert writes one cell. An inserted row that a query follows becomes a checked row, and that
query needs its tablet. A key that the store has forgotten [is looked up in its history](forgotten-key-causes-no-conflict.md).

**Test.** `test_a_lock_without_a_change_is_a_conflict` in `tests/sql/transaction/test_written_row_locks.py`, `deleted_rows_test.cc`
and the storage model.
