# A constant grouping set crashed PostgreSQL 18.6

**Found by:** running queries of a later PostgreSQL's regression suite, and reproduced without privileges by the independent check of suspected bugs.

**Symptom:** `SELECT array[]::varchar(500)[] GROUP BY ROLLUP(cast('true' AS boolean))` ended every session of the gateway.

**Cause:** PostgreSQL's parser replaces each constant that equals a grouping item by a reference to it, including the arguments that it has generated for a cast.

**Fix:** The gateway puts the constants back in the arguments of casts, of functions with SQL syntax, and of XML and JSON expressions. It does so after
parsing and again before planning, and inlines no parsed function body with grouping sets. PostgreSQL 18.7 recognizes no nested reference at all.
That rule was not adopted, because it changes results of 18.6.

[Policies](postgresql-crashes-on-constant-grouping-sets.md) were repaired later.

**Cost:** Two walks of each query tree.

**Test:** `tests/sql/gateway/test_query_repairs.py`.
