# A window's condition did not end a recursion

**Found by.** The review of [the fix for `EXISTS`](exists-reads-ahead-in-recursion.md).

**Symptom.** An endless recursive query that `row_number() <= 2` ends in PostgreSQL gave 22003.

**Cause.** The join read ahead, because a window's run condition did not count as an early stop.

**Fix.** It counts, at the cost of one request per row of such a join.

**Test.** `test_a_subquery_or_a_cursor_ends_a_recursion` in `tests/sql/read/test_query_structure.py`.
