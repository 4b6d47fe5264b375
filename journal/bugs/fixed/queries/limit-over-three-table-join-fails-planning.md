# A limit over a join of three tables failed in planning

**Found by.** The independent check of queries.

**How it showed.** XX000 "variable not found in subplan target list".

**Cause.** The joined input was planned as a child of a scan on the inner side of a nested loop over the same relations,
so its own columns became parameters of that loop.

**Fix.** `create_joined_plan` plans the input on its own. Refusing the pushdown for inner scans would not be safe, since
several final paths share one scan path.

**Cost.** None.

**Test.** `tests/sql/read/test_query_structure.py`, and the joins of three tables in `tests/sql/pushdown/test_pushdown_generated.py`.
