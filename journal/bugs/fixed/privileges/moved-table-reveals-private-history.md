# A moved table revealed its private history

**Found by:** the independent check of privileges.

**Symptom:** After `SET SCHEMA`, a role read the state from when it had no `USAGE` on the schema.

**Cause:** Only the current schema was checked.

**Fix:** Leaving a schema is a catalog fact, and a read needs `USAGE` on each schema that the relation has left since.

**Cost:** If any schema was dropped since, a moved relation gives 72000 to roles without `pg_read_all_data`.

**Test:** `tests/sql/security/test_chosen_snapshots.py`.
