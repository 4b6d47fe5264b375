# A cached row kept a rolled-back column

**Found by:** The independent check of commits.

**Symptom:** After `ADD COLUMN`, `ROLLBACK TO` and another `ADD COLUMN`, a row with 20 operations showed the first
default.

**Cause:** An image was matched to the schema by its number of columns.

**Fix:** It holds the schema that it was made with. Column IDs would not do, because both columns get the same.

**Test:** `test_row_with_many_operations_loses_a_rolled_back_column` in `tests/sql/transaction/test_written_row_locks.py`.
