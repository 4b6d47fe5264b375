# A delayed query applies a policy with the former result of an IMMUTABLE function (open)

**Found by** the review of [the comparison of a policy's functions](../fixed/privileges/unchanged-policy-function-fails-query.md), which did not cause it.

**Symptom.** A policy is `id < get_limit()`. While a query waits before its first scan, the function is replaced, and a row beyond the new limit is inserted. The query returns that row.
With a `STABLE` function, it gets 40001.

**Cause.** The planner folds an `IMMUTABLE` function with constant arguments. The check at the snapshot covers only the plan's dependencies, which appear to lack that function.

**Why it stays.** It was found too late for a change to that check. No code was tried.

**Test.** `tests/known_bugs/test_folded_policy_function.py`.
