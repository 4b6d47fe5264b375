# Adding or dropping a range failed open transactions and cursors

**Found by.** The independent check of reporting queries.

**Symptom.** 40001 after an addition and 72000 after a drop, on the same gateway.

**Cause.** For an addition, that of [the failed backup](../backup/added-range-fails-backup.md). A drop took only a shared lock.

**Fix.** A drop takes the exclusive lock of other DDL, and so waits for the table's readers.

**Cost.** New queries of the table on that gateway wait behind it.

**Test.** The last two tests in `tests/sql/read/test_range_snapshots.py`.
