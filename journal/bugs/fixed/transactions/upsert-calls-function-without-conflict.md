# An upsert called a function of DO UPDATE for inserted rows

**Found by.** The independent check of clients and connectors.

**How it showed.** With `f() IN (subquery)`, the function's writes committed although no row conflicted.

**Cause.** Only the source query can run such a test, and it did so for every row.

**Fix.** A conditional expression around the test moves to the source query with it. In `ON CONFLICT` the test becomes
`f() = ANY (ARRAY(subquery))`.

**Cost.** There, a test of several columns, of arrays or of a column that needs a cast gives 0A000.

**Test.** `test_a_function_that_is_compared_with_a_subquery_runs_only_if_reached` in
`tests/sql/write/test_write_function_order.py`.
