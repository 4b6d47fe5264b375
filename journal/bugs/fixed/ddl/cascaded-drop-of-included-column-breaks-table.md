# Dropping an included column breaks its table

**Found by** the independent check of DDL and migrations.

**Symptom.** No write succeeded after `DROP TYPE ... CASCADE` of a column in `PRIMARY KEY ... INCLUDE`.

**Cause.** PostgreSQL drops the key with that column, but only key columns were tested.

**Fix.** A cascade that drops the key fails with 0A000, as for a key column. `DROP COLUMN` rewrites the table.

**Cost.** None.

**Test.** `tests/sql/ddl/test_reads_during_rewrites.py`.
