# UPDATE FROM evaluated source rows without a match

**Found by:** The independent check of commits.

**Symptom:** A division by zero in a subquery's output failed the statement, although that row matched no target row.

**Cause:** Without the target in the source query, outputs were computed before the join.

**Fix:** The target is removed only if the input has no computed output that PostgreSQL would postpone.

**Cost:** Other statements join the target.

**Test:** `test_update_evaluates_only_the_source_rows_that_match` in `tests/sql/write/test_write_planning.py`.
