# A cursor over a SQL function lost rows after ROLLBACK TO

**Found by:** The independent check of commits, as a lead.

**Symptom:** A cursor over a volatile SQL function was fetched inside a savepoint that had written the table, and again
after its rollback. Rows were missing.

**Cause:** The function's scan went on using the indexes of operations that no longer existed.

**Fix:** A scan that can outlive the operations that it sees computes its whole result at once, as a materialized
function does. Later fetches then show the rows as of the first.

**Cost:** Memory for that result.

**Test:** `test_lazy_function_returns_all_rows_after_a_rollback` in `tests/sql/write/test_write_functions.py`.
