# A restarted catalog worker skipped DDL

**Found by:** the independent review of the fixes of DDL.

**Symptom:** After a backend had crashed, its gateway skipped a function with `SET plpgsql.check_asserts` from a role
that was no superuser, and kept the old body.

**Cause:** A new check made the originating session load PL/pgSQL, which admitted the statement. Only the first worker
had loaded it too. A restarted worker also got the settings of `ALTER ROLE` and `ALTER DATABASE`, of which only some
were overridden.

**Fix:** Every worker loads PL/pgSQL, and resets all settings from those sources.

**Test:** `tests/sql/ddl/test_replay_settings.py`, `test_a_restarted_catalog_worker_replays_like_the_first`.
