# Limits of table locks between gateways (open)

**Found by:** the independent review of [the fixes to locks](../fixed/ddl/swap-by-renames-strands-write.md), and their author. None loses a write.

| Symptom | Cause | Not fixed |
|---|---|---|
| A block with DDL that writes a table gets 40001 after 3 s while another gateway reloads that table. PostgreSQL would wait | It holds its turn to commit while it waits for the reservation, whose owner needs that turn | Waiting before the turn would add a reservation to every commit with DDL and writes. No code was tried |
| A block that changes a view, and then reads its table and alters it, gets 40001 beside a direct writer on its own gateway | That writer holds the table's local lock, so the block must let it pass | Taking that lock with the view's would make `DROP VIEW` wait for every open writer. Lock the table first |
| A role that cannot lock a table gets 40001 beside its writers, if it reads a changed view that can pass writes, such as one with `security_invoker` | It [must not pause them](../fixed/privileges/own-view-stops-writers.md), and the manual promises that the table is checked | [The remote lock](../../design/remote-locks.md) alone would give PostgreSQL's result, but not that promise |
| With `nyala.atomic_commit = off`, a write fails if a reload outlasts `nyala.commit_timeout`. A [deadlock of two reloads](../fixed/ddl/reloads-beside-writers-deadlock.md) with such writes lasts that long | It is a native write, which does not report its wait | It needs a new callback in the client's write path. No code was tried |
| DDL gives 40003 after `nyala.commit_timeout` while a backend with uncommitted DDL is stopped on another gateway | The entry is logged, but that gateway cannot replay it. It cannot end the backend with SIGTERM, and reports progress meanwhile | SIGKILL would restart the whole gateway. No code was tried |
| DDL of a native client fails an open SQL transaction with DDL with 40001 | It does not enter [the queue](../fixed/ddl/short-ddl-starves-migrations.md) | No code was tried |
| A write that already waits for another transaction's key when a reload begins gets 40003 if the reload outlasts `nyala.commit_timeout` | It is in the tablet's log, so [the leader cannot reject it](../fixed/ddl/long-reload-makes-writes-unknown.md) | Withdrawing it changes what replicas compute. No code was tried |

**Test:** `tests/known_bugs/test_limits_of_table_locks.py` has a strict expected failure for most.
