# PostgreSQL 18.6 crashes on a constant grouping set in a policy of an inlined function (open)

**Found by:** reading [the repair of the other forms](../fixed/queries/constant-rollup-ends-all-sessions.md).

**Symptom:** A set-returning SQL function with a string body reads a table whose policy has such a query. Its call ends every session of the gateway.

**Cause:** The planner parses and rewrites an inlined body itself, and no hook runs after it has added the policies. A view that a gateway of an earlier release has parsed is affected likewise.

**Fix:** PostgreSQL 18.7 corrects the parser. Two other queries of its regression suite crashed 18.6 too, but were not recorded.

**Test:** `tests/known_bugs/test_postgresql_crashes_on_constant_grouping_sets.py`.
