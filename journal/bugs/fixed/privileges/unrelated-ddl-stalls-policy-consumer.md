# Unrelated DDL stalled a consumer under a policy

**Found by:** the review of [an earlier fix](change-scan-misses-table-of-policy-function.md), whose regression it was.

**Symptom:** After `CREATE TABLE` of an unrelated table, an empty poll of 20,000 rows took 14.6 s instead of 0.01 s. With a `statement_timeout`, every retry of that batch failed.

**Cause:** If a policy's function had a string as its body, any DDL made it run twice for every row, so that the checks of historical reads would see its statements.

**Fix:** `may_ddl_affect_bodies` requires a changed fact of a relation, function, schema or role that the policy reaches, or a relation that has lost a name which a body contains.
Raising 72000 for those facts would save the scan, but the search reaches more objects than the functions use.

**Cost:** The full scan remains after DDL on those objects, after any type or enum value loses its name, and after any schema is dropped.

**Test:** `test_unrelated_ddl_runs_no_policy_for_unchanged_rows` and `test_ddl_on_the_table_of_a_function_fails_an_empty_scan` in `tests/sql/security/test_change_privileges.py`.
