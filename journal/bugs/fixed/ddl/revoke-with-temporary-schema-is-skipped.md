# A `REVOKE` that also named `pg_temp` was skipped

**Found by:** the independent check that followed up earlier leads.

**Symptom:** `REVOKE ... ON ALL TABLES IN SCHEMA public, pg_temp` had no effect on other gateways or after a restart.
Six more forms diverged.

**Cause:** Only relations were checked for being temporary, and not schemas or row types.

**Fix:** Every statement of the allow-list that names schemas or types is checked, and fails with 0A000. A grant on all
objects of only temporary schemas belongs to the session, and is not logged.

A rehearsal with the temporary schema hidden was proposed, and not built. While the schema is hidden, PostgreSQL would
rebuild the session's cached relations as another backend's, and `pg_temp_3` would still resolve. The allow-list is
closed, so the forms can be listed.

[The entries of old logs](skipped-replay-is-silent.md) were repaired later.

**Test:** `tests/sql/ddl/test_replay_settings.py`, `test_statements_that_name_a_temporary_schema_are_rejected`.
