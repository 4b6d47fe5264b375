# A delayed query applied a policy with the former result of a function

**Found by** the review of [the comparison of a policy's functions](unchanged-policy-function-fails-query.md), which did not cause it.

**Symptom.** A policy is `id < get_limit()`. While a query waits before its first scan, the function is replaced, and a row beyond the new limit is inserted. The query returned that row.
So it did if the function was called only indirectly, and with any function in the condition of another role's view.

**Cause.** The check at the snapshot covered only the plan's dependencies, and only under row security. A plan lists neither a function that the planner has evaluated, nor one that another function calls.

**Rejected.** Recording the functions that planning evaluates misses those whose results a PL/pgSQL function has in a plan of its own, from an earlier statement.

**Fix.** A session keeps a hash of the definition of each function that it has used, and compares them after an invalidation. If one has changed since a statement began, and a policy or another role's view of the statement
calls any user-defined function, it gets 40001. Statements no longer copy definitions.

**Cost.** Such a statement also fails if an unrelated function that its session has used is redefined between its start and its snapshot.

**Test.** `test_statement_with_the_result_of_a_replaced_function` in `tests/sql/ddl/test_restricted_access.py`. 0.6.0 fails 10 of its 12 cases.
