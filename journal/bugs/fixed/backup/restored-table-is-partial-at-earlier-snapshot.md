# A restored table was partial at an earlier snapshot

**Found by:** the independent check of operations.

**Symptom:** A `REPEATABLE READ` transaction that began during `nyala restore` read a part of the table.

**Cause:** The staging table kept its history when it got its name.

**Fix:** The publication refuses snapshots before the end of the load.

**Test:** `tests/sql/read/test_table_history.py`.
