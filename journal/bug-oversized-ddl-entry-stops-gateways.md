# Adding 5,000 ranges made the DDL log unreadable

**Found by:** the independent check under stress.

**Symptom:** One statement added 5,000 ranges to a table of 1,000 columns. It failed with 54000 although it had
committed, and no gateway started again.

**Cause:** Each range change had a copy of the table's definition.

**Fix:** See [the same bug with columns](bug-large-ddl-entry-stops-all-gateways.md).

**Test:** `tests/sql/test_ddl_log_size.py`, `test_many_changes_of_a_large_table_make_a_small_entry`.
