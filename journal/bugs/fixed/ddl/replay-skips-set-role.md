# Every replay skipped a stored `SET role`

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** `ALTER ROLE ... SET role` and a function with `SET role` existed only on their own gateway, until it
restarted. The login then bypassed row security, and a table whose default called the function was missing.

**Cause:** The replay runs under `SECURITY_LOCAL_USERID_CHANGE`, so that no function can become the worker's superuser.
PostgreSQL then refuses even to validate `role` and `session_authorization`.

**Fix:** The four kinds of statement that store settings evaluate no expression, and now run without the flag.

Statements in old logs therefore succeed that used to be skipped. A user who missed the function may have created it
again, so a replayed `CREATE FUNCTION` or `CREATE VIEW` replaces an existing one, and the later definition stays in
force. If the two differ in result type, [the first is removed](../upgrade/upgrade-revives-dropped-function.md).

**Test:** `tests/sql/ddl/test_replay_settings.py` and `tests/compatibility/test_stored_ddl_log.py`.
