# GROUPING() was wrong after a fallback

**Found by.** The independent check of queries.

**How it showed.** A ROLLUP that fell back returned the bits of other columns, and `HAVING GROUPING(depot) = 0` kept the
wrong rows.

**Cause.** PostgreSQL keeps one `grouping_map` per query level, from each key to its position in the Agg node's input.
The second level overwrote the fallback's.

**Fix.** `align_grouping_keys` puts the keys of NyalaGroups at the fallback's positions. It works on the plan and not on
the path, because a projection below the fallback can still change the positions while the plan is created.

**Cost.** None.

**Test.** `tests/sql/read/test_query_structure.py`, and the forced fallbacks of `tests/sql/pushdown/test_pushdown_generated.py`.
