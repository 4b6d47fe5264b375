# A revoked function that a query never executes failed it

**Found by:** The independent check of the fixes. One of them caused it.

**Symptom:** Reading the other columns of a view with a column `md5(...)` gave 42501.

**Cause:** The check ran before the planner had removed unused expressions.

**Fix:** Each query level is checked after it is planned, with the branches of a flattened UNION ALL.

**Cost:** Aggregates are still checked first, because pushdown rewrites them. An unused revoked aggregate therefore
gives 42501.

**Test:** `test_only_executed_functions_need_the_privilege` in `tests/sql/test_function_privileges.py`.
