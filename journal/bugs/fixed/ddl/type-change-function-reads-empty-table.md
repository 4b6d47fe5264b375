# A USING function reads an empty table

**Found by** the independent check of DDL and migrations.

**Symptom.** A type change whose function read the same table stored NULL in every row.

**Cause.** The conversions ran after the table was replaced.

**Fix.** Conversions with user-defined functions run before the definition changes.

**Cost.** Such a rewrite saves its rows twice.

**Test.** `tests/sql/ddl/test_reads_during_rewrites.py`.
