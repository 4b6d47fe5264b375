# A reload was unreadable at its own commit timestamp

**Found by:** the independent check of SQL commits.

**Symptom:** After `TRUNCATE` and `INSERT` in one transaction, a read at `nyala.last_commit_timestamp` failed with 72000.

**Cause:** The masters refused snapshots through their own time, and again through the time at which the old tablets were
deleted, although those had closed at the commit timestamp.

**Fix:** After two phases, the earliest snapshot is exactly the commit timestamp. A flag in the catalog entry keeps the
entries of 0.3.0 replaying as before.

**Test:** `tests/sql/read/test_table_history.py`.
