# `REVOKE EXECUTE` had no effect on replaced or pushed functions

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** A role could still call `setval`, and use `sum` or `abs` on a Nyala table.

**Cause:** PostgreSQL checks the privilege when its executor prepares a call, and it never saw these calls.

**Fix:** A replacement requires the privilege of its original whenever it is prepared for execution. A query on a Nyala
table is checked before it is planned (`function_privileges.cc`), and its plan is discarded when the role, a function or
a membership changes.

The check precedes the planner, so it also refuses a call that the planner would remove. It is repeated after
the planner has inlined SQL functions.

**Cost:** Planning walks the query once more.

**Test:** `tests/sql/security/test_function_privileges.py`.
