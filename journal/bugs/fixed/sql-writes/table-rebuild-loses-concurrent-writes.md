# A table rebuild lost concurrent writes

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** A transaction renamed a table, copied it into a new one and dropped it. Rows that another gateway or a native
client wrote meanwhile were acknowledged and gone: about 9% of a running load. Neither side got an error.

**Cause:** The lock of the rename exists on one gateway only. The removed tablets voted on the commit, but only to close at
its timestamp.

**Fix:** The gateway records when it first read each table. At the commit, all tablets of a table that it read under its own
lock vote with all keys locked, and return the time of their last changed row. A later write aborts the transaction with
40001.

| Option | Result |
|---|---|
| Locks on all gateways | They miss native clients, and stay while the masters are down. Not built |
| The tablet refuses, as first proposed, with a last write time of 0 in old files | A replica that replays its log and one that opens an old file could vote differently. So the tablet only reports, and the coordinator decides |
| Compare with the first read, wherever it was | `SELECT`, another session's write, and then `ALTER TABLE` or `TRUNCATE` would fail, which drivers without autocommit do all the time |
| **Compare with the first read under the lock; for removed tablets also with a read by a write statement** | Stricter than PostgreSQL only for a copy before the lock, where PostgreSQL loses the write, and `LOCK TABLE` is not available here |

**Cost:** A rebuild, and any migration that reads a table after altering it, fails until the writers of other gateways and
native clients pause. Every commit with DDL and writes has one more round, which reserves the keys. The tablet state has
format version 3.

**Test:** `test_rebuild_fails_after_a_concurrent_write` in `tests/sql/ddl/test_ddl_isolation.py`, with seven forms of rebuild and
both kinds of writer.
