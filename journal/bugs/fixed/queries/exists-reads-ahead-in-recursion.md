# `EXISTS` read ahead in an endless recursion

**Found by.** The fifth independent check of the connectors.

**How it showed.** `EXISTS` over a join of a recursive query gave 22003, although its eighth row matched.

**Cause.** Only a `LIMIT` kept a join from reading ahead in a recursive query.

**Fix.** So do a cursor, a subquery that reads the recursion, and a nested loop that needs only its first match. Never reading ahead
there would cost every join of a recursion one request per row. The planner does not know of a driver's row limit, `SELECT INTO` or a PL/pgSQL loop,
so the node itself stops reading ahead while its query runs with a row limit.

**Cost.** Those statements make one request for each row of the recursion.

**Test.** `test_a_subquery_or_a_cursor_ends_a_recursion` in `tests/sql/read/test_query_structure.py`.
`test_a_caller_that_stops_fetching_ends_a_recursion` is beside it.
