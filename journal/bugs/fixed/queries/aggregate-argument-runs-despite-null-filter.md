# An aggregate evaluated its argument despite a NULL filter

**Found by.** The independent check of queries.

**Symptom.** `avg(value::int) FILTER (...)` raised 22P02 for an excluded row.

**Cause.** The second level counted with `filter AND argument IS NOT NULL`, which continues after NULL.

**Fix.** It tests `filter IS TRUE`.

**Test.** `test_guards_precede_failing_expressions`.
