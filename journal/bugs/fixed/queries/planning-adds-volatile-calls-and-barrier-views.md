# Checks before planning missed volatile calls and barrier views

**Found by:** listing what the planner adds to a statement: default arguments, and the bodies of SQL functions.

| Trigger | Symptom | Fix |
|---|---|---|
| A `STABLE` function with a default such as `random()` | Each reader of a distributed `WITH ... MATERIALIZED` got other values. An aggregation before a join tested the condition once per group | The searches for function calls also enter default arguments |
| A set-returning SQL function that is declared `STABLE` but calls a volatile one | The same for `WITH` | The translator rejects volatile expressions |
| A user's own SQL function that selects from a `security_barrier` view | `EXPLAIN ANALYZE` showed stages in which the user's join keys filter the view's tables, and so whether hidden rows have those keys | The range table of the plan is checked, not that of the statement |

A related leak: text keys that are read after grouping came from a second scan without the table's policy, whose stage showed the bytes of hidden rows.
A table with a policy now has only its own scan.

**Tests:** `test_volatile_call_that_planning_adds_runs_once_per_row`, `test_volatile_default_argument_prevents_aggregation_before_a_join`,
`test_barrier_view_is_not_distributed` and `test_no_stage_returns_rows_that_a_policy_hides`.
