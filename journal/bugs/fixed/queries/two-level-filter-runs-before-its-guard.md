# A condition of a two-level aggregation ran before its guard

**Found by.** The independent check of queries.

**How it showed.** `count(*)` with `split_part(tag, ':', 1) = 'weight' AND split_part(tag, ':', 2)::int > 100` raised
22P02.

**Cause.** NyalaGroups kept the planner's list order, where PostgreSQL sorts conditions by cost.

**Fix.** `sort_conditions` does the same, with the table's conditions before those of joins. The first version also
sorted inside security-barrier views, where an existing test showed that EXPLAIN then revealed hidden rows. Their order
is kept.

**Cost.** None.

**Test.** `tests/sql/read/test_query_structure.py`.
