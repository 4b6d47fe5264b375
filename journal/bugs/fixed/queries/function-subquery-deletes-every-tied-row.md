# The calls of a function chose different ties

**Found by.** The independent check of clients.

**Symptom.** `DELETE ... WHERE id <> get_latest_id(customer)` deleted every row of some customers.

**Cause.** [The fix for subqueries](latest-row-subquery-loses-rows.md) saw one statement at a time, and a function's statement runs once per call.

**Fix.** At its start, a statement within a query that may repeat the call gets a sorted copy of its plan. Deciding at planning time was rejected:
a cached plan serves every later caller, so each report in a function would have lost its distribution.

**Not covered.** The first row of a function's query that has neither `ORDER BY` nor `LIMIT`, and the separate statements of one call or procedure.

**Cost.** Such a statement is copied for each call, and is not distributed.

**Test.** `test_calls_of_a_function_have_equal_values`.
