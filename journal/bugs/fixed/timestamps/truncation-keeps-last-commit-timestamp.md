# `TRUNCATE` did not advance `nyala.last_commit_timestamp`

**Found by:** the second independent check of clients.

**Symptom:** A read at that timestamp failed with 72000.

**Cause:** A single removal of tablets needs no transaction, and so had no commit timestamp to record.

**Fix:** Once it is in force, the session records the table's earliest snapshot.

**Cost:** None.

**Test:** `tests/sql/read/test_read_after_removal.py`.
