# A native transaction failed after ADD COLUMN or TRUNCATE

**Found by.** The independent check of the native clients.

**Symptom.** `SCHEMA_MISMATCH`, where a plain write through the same handle succeeded.

**Cause.** The coordinator took that error as final.

**Fix.** It aborts the attempt, fetches its tables, checks its rows against the new version and continues. Rows for a truncated tablet move
to its successor. If they are already staged, they exist only on the deleted tablet, and the commit still fails. A first version only raised
the version, and an existing test caught a partial commit: the tablet no longer noticed an unchecked row that a new default made too large.

**Test.** `tests/scenario/client/table_change_test.cc`.
