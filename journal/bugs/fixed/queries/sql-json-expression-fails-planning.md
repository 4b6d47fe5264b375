# SQL/JSON expressions failed in planning

**Found by.** The independent check of queries.

**How it showed.** JSON_OBJECT, JSON_ARRAY and JSON_VALUE in a condition, aggregate or key gave XX000 "unrecognized node
type".

**Cause.** `replace_runtime_values` took JsonFormat and JsonReturning for expressions and asked for their types.

**Fix.** `is_expression_fragment` lists the nodes without a value once, for that function and for the search for group
keys.

**Cost.** None.

**Test.** `tests/sql/read/test_query_structure.py` and `tests/sql/pushdown/test_pushdown_generated.py`.
