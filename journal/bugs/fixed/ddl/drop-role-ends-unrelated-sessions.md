# `DROP ROLE` ended unrelated sessions

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** If the role had a temporary table on another gateway, every session with a temporary table there was
disconnected.

**Cause:** The worker did not look for the objects that blocked the statement.

**Fix:** It records the locks of the failed statement, which include the role, and ends the sessions whose temporary
objects depend on those. See [the general rule](local-session-makes-gateway-skip-ddl.md).

**Test:** `tests/sql/ddl/test_replay_sessions.py`, `test_only_the_session_with_a_blocking_temporary_object_ends`.
