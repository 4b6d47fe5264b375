# Functions outside the plan missed concurrent DDL

**Found by:** the review of the fixes to DDL.

**Symptom:** A lagging gateway paired new rows with a revoked or replaced procedure, with a function that a policy called
indirectly, and with one in a `CHECK`.

**Cause:** [The first fix](new-rows-read-under-old-catalog.md) took a statement's functions from its plan.

**Fix:** The session records every user-defined function that it calls or inlines, with the calling role. A change of any of
them counts, and after a change of a role its `EXECUTE` privileges are checked again. Recording them for each statement would
miss those whose result or body a cached plan contains.

**Cost:** A statement that overlaps with such a transaction also fails with 40001 if only an earlier statement of its session
used the function.

**Test:** `test_function_outside_the_plan_is_not_paired_with_new_rows` in `tests/sql/gateway/test_lagging_gateway.py`.
