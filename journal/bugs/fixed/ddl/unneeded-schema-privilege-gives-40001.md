# A schema privilege that a statement did not need gave 40001

**Found by:** the review of the fixes to DDL isolation. The bug was never released.

**Symptom:** A role read a table through a `security_invoker` view or a `BEGIN ATOMIC` function, without `USAGE` on the
table's schema. Its transaction failed with 40001 beside one that wrote rows and changed any role membership.

**Cause:** The [check after concurrent DDL](new-rows-read-under-old-catalog.md) took the missing privilege for a revoked
one.

**Fix:** A statement records the schemas that its role could not use at its start, and the check omits those.

**Cost:** One cached privilege lookup per table and statement.

**Test:** `test_new_membership_fails_no_query_that_needs_no_schema_privilege` in `tests/sql/gateway/test_lagging_gateway.py`.
