# A cursor sees a refreshed view as empty

**Found by** the review of the fixes of locks.

**Symptom.** After `REFRESH` in the same transaction, a `STABLE` function of an open cursor found no row.

**Cause.** The truncation applied to earlier commands, and the new rows did not.

**Fix.** Every command sees them, as [after a rewrite](backfill-lookup-sees-empty-table.md).

**Test.** `tests/sql/ddl/test_reads_during_rewrites.py`.
