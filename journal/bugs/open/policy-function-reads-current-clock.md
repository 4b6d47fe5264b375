# A change scan misses the rows that `clock_timestamp()` in a policy's function has hidden (open)

**Found by:** the author of [the fix for `now()`](../fixed/privileges/change-scan-misses-clock-in-policy.md).

**Symptom:** A policy calls a function whose body uses `clock_timestamp()` or `statement_timestamp()`. A change scan reports no row that only this clock has hidden or shown.

**Cause:** Both snapshots are tested with the current value. PostgreSQL cannot set the first clock, and the gateway's catalog check identifies a statement by the second.

**Attempt:** The calls are replaced by `now()` in the policy and its views. In a function's statements, the replacement would stay in the plans that the session caches, and no hook sees a stored body that the planner inlines. `now()` in the function avoids the bug.

**Test:** `tests/known_bugs/test_policy_function_reads_current_clock.py`.
