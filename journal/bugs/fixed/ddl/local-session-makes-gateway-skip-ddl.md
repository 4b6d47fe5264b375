# A session made its gateway skip acknowledged DDL

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** A gateway skipped `REASSIGN OWNED`, `REVOKE` or `ADD COLUMN` and kept serving. After the first, `DROP
OWNED` on that gateway deleted the reassigned table from the cluster.

**Cause:** The replay assumed that a statement fails only because of its original session, and skipped it. But a session
of the replaying gateway can make it fail, by changing a catalog row concurrently or through a temporary object.

**Fix:** A gateway skips only what a gateway without sessions skips (`ddl/replay_failure.cc`). It retries for 3 s, which
resolves races. Then it ends the sessions whose temporary objects depend on a role or row type that the failed statement
had locked. If there are none, it repeats the statement in a subtransaction that has dropped all temporary objects and
is rolled back. The same error there permits the skip, and any other result ends the sessions with temporary objects.
After 12 s it stops serving and ends all sessions.

The proposal went straight to ending all sessions, and stopped a gateway for good if a new entry still failed. Any role
that found one statement which replays differently could then have stopped all SQL, and two such statements turned up
during this work (a stored `transaction_isolation`, and an invalid `plpgsql.` setting). Both are now refused.

**Cost:** A session whose temporary table blocks DDL is disconnected, where PostgreSQL would refuse the DDL.

**Test:** `tests/sql/ddl/test_replay_sessions.py`, the first three tests.
