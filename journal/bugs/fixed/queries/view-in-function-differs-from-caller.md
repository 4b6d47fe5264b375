# A view differed between a function and its caller

**Found by.** The independent review of the fixes for subqueries.

**Symptom.** `FROM latest WHERE NOT is_latest(id)` returned rows.

**Cause.** Only [the function's statement](function-subquery-deletes-every-tied-row.md) was sorted. The caller's plan had no copy.

**Fix.** An order-dependent node counts as copied if a user's function that may read tables is called outside its input.

**Cost.** Such a statement is not distributed, unless the function is `IMMUTABLE`.

**Test.** `test_a_function_has_the_rows_of_its_caller`.
