# A swap by renames leaves a write in the retired table

**Found by** the author of the earlier fixes to locks, who listed three forms that those missed.

**Symptom.** Each of these committed, although a write that PostgreSQL would have kept was acknowledged before the `COMMIT`:

| Transaction | The write |
|---|---|
| Swaps two tables by renames, or switches a view, and reads nothing | Stayed in the retired table |
| Locks a view or its table, copies the table, and drops one of its ranges | Was missing from the copy |
| `BEGIN; TRUNCATE` while a server is full | Was deleted |

**Cause.** Only removals had a lock time. A range drop exempted its whole table from the check, because one timestamp served for all ranges. A full server refused every vote.

**Fix.** One rule, in `ddl/writer_locks.cc`: tablets must be unchanged since the statement that locked them or their name, if a writer that had waited would reach other tablets.
The commit resolves each locked name, and those of the views over it, in the transaction's own catalog. Each removed range has its own time. A vote without rows passes backpressure and
uses the WAL's reserve, so a full server needs no exception.

Checks alone would fail all these migrations beside writers. So whatever starts such a time first reserves the tablets, also for the first read of a locked table.
The reservation needed a row on which a commit could fail. It is now a step of its own, which covers empty tables and single ranges. A block's marks use an older
transaction, so that they no longer end it.

| Option | Result |
|---|---|
| Reserve at every lock, as PostgreSQL waits | Not built. `ADD COLUMN` in a driver's block would pause ingest, which the manual excludes |
| Reserve a view's table until the commit | Not built. A long migration that recreates a view unchanged would stop the table's direct writers |
| Reserve it only once the name leads elsewhere | Not built. `DROP VIEW; CREATE VIEW` would always fail beside writers. So a free name keeps the reservation until the next DDL statement ends |
| Fail the statement if tablets or timestamp voters do not answer | The earlier fix did, after 30 s whatever `nyala.commit_timeout` said. Now it goes on after 5 s without a reservation and with an earlier time, which only adds conflicts |

The independent review found that `DROP VIEW; ALTER TABLE` then waited 3 s for a local writer, which waited for the view's reservation. DDL now releases such a reservation before it waits for that writer.

**Cost.** In a block, a drop, a rename and the drop of an updatable view log a reservation on each tablet, and pause the writers. A swap needs the old tablets. The direct writers of a switched view's table wait too.
Beyond 64 tables nothing more is reserved. `TRUNCATE` in a block fails on a tablet that cannot apply its log for lack of space, or on a full server of 0.5.0: run it by itself.

**Test.** `tests/sql/ddl/test_locks_between_gateways.py`, `test_waiting_writers.py`, `test_ddl_commit_timeouts.py` and `tests/process/python/test_truncate_on_full_disk.py`.
