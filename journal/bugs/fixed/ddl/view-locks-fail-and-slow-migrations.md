# Locks of views failed and slowed migrations

**Found by** the independent review of the fixes for [indirect switches](indirect-view-switch-loses-write.md) and [rotations in one request](rotation-in-one-request-strands-write.md), which caused it.

| Symptom | Cause | Fix |
|---|---|---|
| A block that dropped a schema and created its 200 stacked views again took 26 s instead of 0.3 s. With 400, it took 126 s | After each statement, 16 locks each tested all views over theirs | A dropped view's lock tests only its own name, since the others have locks too. A view that keeps its name is tested again only by the commit |
| `DROP VIEW`, a backfill of a new column, a swap of the columns and `CREATE VIEW` always got 40001 beside direct writers | The switch of the view's column was checked from `DROP VIEW`, whose reservation had ended | If the transaction then reads the table in a write statement or a rewrite, and writes it, the check begins at that read. The first attempt omitted rewrites, with which every backfill of an added column begins |
| A request that renamed a table and then read one failed under `REPEATABLE READ`, or inside a loop over a query | The lock's time was a snapshot from before the lock | The first scan fetches the time after its reservation. A snapshot that was already in use does not count |
| `DROP VIEW`, a read and `CREATE VIEW` over another table failed in one request, but not in a block | The read started the check, but reserved nothing for a free name | It reserves what the statement of a block would |

**Rejected on paper.** Keeping the view's reservation while the table is locked does not help beside writers on the same gateway, which must pass.

**Cost.** A write through the view that precedes the backfill counts as earlier than the transaction, as a direct one does. In one request, a read after `DROP VIEW` pauses the direct writers until the next DDL statement.
[Other migrations](../../open/limits-of-table-locks.md) still get 40001.

**Test.** The last three tests in `tests/sql/ddl/test_writer_locks.py`.
