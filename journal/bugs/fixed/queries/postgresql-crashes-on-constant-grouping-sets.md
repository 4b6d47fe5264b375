# PostgreSQL 18.6 crashes on a constant grouping set in a policy of an inlined function

**Found by:** reading [the repair of the other forms](constant-rollup-ends-all-sessions.md).

**Symptom:** A set-returning SQL function with a string body reads a table whose policy has such a query. Its call ends every session of the gateway.

**Cause:** The planner parses and rewrites an inlined body itself, and no hook runs after it has added the policies.

**Fix:** The catalog row of a policy is repaired when it is created or altered, also by the replay of an earlier log. Inlining such a function before the planner does would miss the calls whose arguments only the planner simplifies.
PostgreSQL 18.7 corrects the parser. Two other queries of its regression suite crashed 18.6 too, but were not recorded.

**Test:** `test_a_policy_is_repaired_under_an_inlined_function` in `tests/sql/gateway/test_query_repairs.py`.
