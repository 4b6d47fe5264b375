# A function's query without an order returned another first row in each call

**Found by:** a reading of [the fix for functions](function-subquery-deletes-every-tied-row.md).

**Symptom:** `SELECT INTO`, a SQL function and a loop that exits or adds floating-point values gave several results for one argument within a statement.

**Cause:** Only a plan with a sort or a limit counted as depending on the order of rows.

**Fix:** Under a caller that can repeat it, every query's result is sorted, unless it has one row or no column of a table. The row limit is known only after the plan has started, so it cannot be pushed.

**Cost:** Such a query reads all its rows even if the function uses one, and is not distributed. With 50,000 matching rows, 50 calls of a `SELECT INTO` took 0.75 to 0.88 s instead of 0.04 to 0.05 s (three runs each, not alternated, on a loaded machine). `LIMIT 1` is pushed.

**Test:** `test_the_calls_of_a_function_have_one_result` in `tests/sql/generated`.
