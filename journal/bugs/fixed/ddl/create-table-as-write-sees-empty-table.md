# A write in CREATE TABLE AS sees an empty table

**Found by** the independent check of DDL and migrations.

**Symptom.** After `ADD COLUMN`, an `UPDATE` in its `WITH` changed no row.

**Cause.** The command ID was fixed before planning, which rewrites the table.

**Fix.** Planning comes first. [Making the copy visible](backfill-lookup-sees-empty-table.md) was not enough: the write took the copied rows for those of its own functions, and failed with 27000.

**Cost.** None.

**Test.** `tests/sql/ddl/test_reads_during_rewrites.py`.
