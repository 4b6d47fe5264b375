# A blind autocommit write failed beside a migration

**Found by:** a load test of the fixes to DDL isolation. The bug was never released.

**Symptom:** Beside transactions that altered and wrote their table, 35 of 4,552 autocommit updates failed with 40001. In
0.3.0 none did.

**Cause:** A tablet [refuses a write under an older catalog](../ddl/blind-write-sees-half-of-ddl-transaction.md). The statement
then waited for the DDL while it held the table lock that the replay needed, and so had to fail.

**Fix:** The statement ends its executor, releases its locks, waits for the replay, and is parsed and planned again
(`write/replanning.cc`). It gets the outcome that PostgreSQL gives after a lock wait, such as the new default or 42703. The
first attempt released only the relation locks and still failed, because the replay waits for the virtual transaction IDs
of a table's users. That lock is now released too.

`EXECUTE`, `DO` and `CALL` roll back and run again, as after any conflict. A query whose function writes rolls back its
subtransaction and keeps its own plan, so it is repeated only if the DDL has changed nothing but the function's tables.

As in 0.3.0, a statement still gets 40001 if the table was dropped or if it reads the table, as nested writes other than
upserts do. Unlike there, so do
`COPY FROM`, whose input is gone, and a statement whose result columns have changed. With `nyala.atomic_commit = off`, a
statement of which some tablets had applied rows gets 40003 with its row counts.

**Cost:** None without concurrent DDL.

**Test:** `tests/sql/ddl/test_writes_during_ddl.py`.
