# Copies of a materialized `WITH` query chose other ties

**Found by:** the [generated comparisons](../../../results/generated-comparisons.md).

**Symptom:** Two copies of a subquery or view differed if its limit, window or ordered aggregate read a materialized `WITH` query. So did the rescans of a correlated one.

**Cause:** The [sorting of repeated subqueries](deduplication-deletes-every-tied-row.md) stopped at the scan of a `WITH` query, and compared no tables behind it.

**Fix:** A `WITH` query is sorted if it is correlated, is in a repeated function, or is read by only one of two nodes that may be copies. Readers of the same one get one order anyway, so a report that reads it twice keeps its plan. A statement with a write in `WITH` is left as it was.

**Cost:** Those queries are not distributed.

**Test:** `test_a_repeated_subquery_has_one_result` in `tests/sql/generated`.
