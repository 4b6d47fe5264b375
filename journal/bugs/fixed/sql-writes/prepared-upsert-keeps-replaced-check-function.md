# A prepared upsert kept the old function of a CHECK constraint

**Found by:** The independent check of commits.

**Symptom:** After `CREATE OR REPLACE FUNCTION`, it stored a row that the new body refuses.

**Cause:** The function was inlined into the row program, and the plan did not depend on it.

**Fix:** That of [the crash](../queries/check-function-error-crashes-gateway.md): no user's function of a constraint reaches a
row program.

**Test:** `test_prepared_upsert_uses_the_replaced_function_of_a_check` in `tests/sql/write/test_write_functions.py`.
