# `TRUNCATE ... CASCADE` kept the rows of referencing tables

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** The statement announced that it cascaded through a `NOT ENFORCED` foreign key, but the table kept its rows
and its sequence.

**Cause:** Only the named tables were sent to the masters.

**Fix:** The gateway adds the tables that PostgreSQL reaches, transitively, before it records the truncations and
restarts sequences.

**Test:** `tests/sql/ddl/test_object_dependencies.py`, `test_truncate_cascades_through_foreign_keys`.
