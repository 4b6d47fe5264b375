# `DROP ROLE` stopped every gateway for good

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** A role created a function with `search_path = pg_temp`. After a later `DROP ROLE`, no gateway served or
started.

**Cause:** The function was logged, and each replay left it in the worker's temporary schema. The replay retried 2BP01
forever. Any skipped statement that left the role a privilege did the same.

**Fix:** DDL that adds a dependency on any temporary schema or object is refused. 2BP01 is no longer retried without
end. If `DROP ROLE` fails in an old log, the worker drops its own temporary objects. A role that still has dependents
loses its login, attributes and memberships, and is renamed to `dropped_role_...` (`ddl/dropped_roles.cc`). `DROP OWNED`
would have deleted tables, and `REASSIGN OWNED` would have given its functions a superuser's privileges.

**Test:** `tests/sql/ddl/test_replay_settings.py` and `tests/compatibility/test_stored_ddl_log.py`.
