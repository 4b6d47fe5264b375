# Short transactions starved the replay of DDL

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** Beside transactions of 1 s on another gateway, `ADD COLUMN` took 17 s, failed 28 of them and closed about
100 connections.

**Cause:** The worker left the lock queue for 200 ms of every 400, so that queries would not wait behind it and so that
it could poll the masters. New transactions always got in first.

**Fix:** Like DDL on its own gateway, the worker first waits for the table's current users without blocking others, and
then stays in the queue. A second worker (`ddl/replay_watchdog.cc`) reports progress meanwhile. It ends a blocker once
both the replay and the transaction are 3 s old, and any blocker after 6 s. If a blocker waits for the worker, the
worker releases its locks, which avoids a deadlock error.

**Cost:** Queries can wait some seconds behind replayed DDL, as in PostgreSQL. A gateway has one more process.

**Test:** `tests/sql/ddl/test_replay_sessions.py`, `test_replay_stays_in_the_lock_queue`. The original case depends on
speed, and is not in the suite.
