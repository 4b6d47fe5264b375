# `EXISTS` read ahead in an endless recursion

**Found by.** The fifth independent check of the connectors.

**How it showed.** `EXISTS` over a join of a recursive query gave 22003, although its eighth row matched.

**Cause.** Only a `LIMIT` kept a join from reading ahead in a recursive query.

**Fix.** So do a cursor, a subquery that reads the recursion, and a nested loop that needs only its first match. Never reading ahead
there would cost every join of a recursion one request per row. By reading, a driver's row limit and a PL/pgSQL loop that exits early
still read ahead, since the planner does not know of them.

**Cost.** Those statements make one request for each row of the recursion.

**Test.** `test_a_subquery_or_a_cursor_ends_a_recursion` in `tests/sql/read/test_query_structure.py`.
`tests/known_bugs/test_loop_reads_ahead_in_recursion.py` shows the open case of a loop.
