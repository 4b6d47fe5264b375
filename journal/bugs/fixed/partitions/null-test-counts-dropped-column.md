# A null test of a partition's row counts a dropped column

**Found by** the review of [the fix that keeps the numbers of columns](stored-merge-writes-other-column-of-partition.md), which caused it.

**Symptom.** After `DROP COLUMN`, `north IS NOT NULL` was false for every row of partition `north`, also in `DELETE`.

**Cause.** PostgreSQL expands the row of a view to `ROW(...)` with a NULL for each gap. Its planner then tests each argument.

**Fix.** Such a row is converted to its own type, so that the executor tests it. Only queries of a partition with a gap change. So an inlined function that returns its row type without reading it still fails the test, as one with the row type of any table with a gap does.

**Test.** `test_null_test_of_a_row_ignores_a_dropped_column` in `tests/sql/ddl/test_partition_columns.py`.
