# A statement overwrote the update of its own function

**Found by:** The independent check of commits.

**Symptom:** `SET value = value + add_hundred(id)` committed without the function's update. PostgreSQL raises 27000.

**Cause:** Rows were read in batches before the assignments ran, and nothing looked for nested operations.

**Fix:** Before and after a row is evaluated, `is_written_by_function` looks for one and raises 27000. A row that a
function wrote after its batch was read is read again.

**Test:** `test_statement_does_not_overwrite_the_write_of_its_function` in `tests/sql/write/test_write_functions.py`.
