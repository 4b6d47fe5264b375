# A helper of default volatility let a repeated query choose other rows

**Found by:** the review of [the fix for functions](function-returns-another-first-row.md).

**Symptom:** `WHERE is_urgent(priority) ORDER BY priority LIMIT 1` in a function gave seven results in one statement.

**Cause:** No scan with a volatile function was sorted, because a sort would call it for rows that a limit skips.

**Fix:** If it calls a user's function, its conditions and outputs move above the sort, into a join with one row. So the function runs as often as before. A scan with only built-in volatile functions, such as `random()`, stays as it was.

**Cost:** Such a scan reads all rows that pass its pushed conditions.

**Test:** `tests/sql/generated/test_generated_ties.py`, and `test_a_volatile_function_runs_only_for_the_fetched_rows`.
