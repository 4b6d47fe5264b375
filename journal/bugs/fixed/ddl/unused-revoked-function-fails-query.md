# A revoked function that a query never executes failed it

**Found by.** The independent check of the fixes. One of them caused it.

**How it showed.** Reading the other columns of a view with a column `md5(...)` or `sum(...)` gave 42501.

**Cause.** The check ran before the planner had removed unused expressions.

**Fix.** Each query level is checked after it is planned, with the branches of a flattened UNION ALL. That is too late
for aggregates, which pushdown rewrites. A statement that has an aggregate without the privilege is planned without
pushdown, so PostgreSQL's executor checks it.

**Cost.** A statement with an unused revoked aggregate has no pushdown.

**Test.** `test_only_executed_functions_need_the_privilege` and `test_only_computed_aggregates_need_the_privilege` in
`tests/sql/security/test_function_privileges.py`.
