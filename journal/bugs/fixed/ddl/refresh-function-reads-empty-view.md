# A function reads an empty view during its refresh

**Found by** the independent check of DDL and migrations.

**Symptom.** An accumulating materialized view lost its previous rows.

**Cause.** The refresh removed the rows before it ran the query.

**Fix.** The truncation follows the query. The deletion of a concurrent refresh still precedes it, so that an older result cannot replace a newer one, but is hidden from the query's scans.

**Cost.** None.

**Test.** `tests/sql/ddl/test_reads_during_rewrites.py`.
