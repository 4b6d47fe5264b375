# An error message recommended a command that fails

**Found by.** The independent check of backups.

**How it showed.** `pg_dumpall --schema-only` could not connect to `template1`.

**Cause.** A gateway has only the database `nyala`.

**Fix.** The message and the manual add `--database nyala`.

**Cost.** None.

**Test.** `test_pg_dumpall_saves_roles_and_definitions` in `tests/sql/gateway/test_clients.py` runs that form. It passes without
the fix too, which changes only text.
