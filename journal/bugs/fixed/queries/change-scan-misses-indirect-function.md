# A change scan missed a replaced function that a policy calls indirectly

**Found by:** a review of the [change scans](../../../design/change-scans.md).

**Symptom:** A policy calls a PL/pgSQL function, and a function or view in that body is replaced. A change scan succeeded unless a changed row reached
the call. The role's copy kept the rows that were hidden now, and lacked those that were revealed. No hidden row was returned.

**Cause:** The checks of a historical read see a body's dependencies only while it runs, and the catalog does not list them.

**Fix:** One fact changes with every function, every policy and every existing view. A policy with a user-defined function requires it unchanged,
so its readers also reload after some unrelated migrations. Running the policy on the unchanged rows would cost a full scan, and searching
the body for names would miss dynamic SQL.

**Test:** `test_a_replaced_dependency_of_a_policy_reveals_no_earlier_row` in `tests/sql/security/test_change_privileges.py`.
