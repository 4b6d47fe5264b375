# A partition ignores forced row security

**Found by** the independent check of privileges.

**Symptom.** Tenants read and deleted each other's rows.

**Cause.** A partition is [a view](../../../design/partition-of.md). PostgreSQL selects the policies of a view's table for the view's owner.

**Fix.** A planner step removes them, and selects those of the partition's user if row security is forced. It inlines SQL functions itself, because the planner would do so later.

**Test.** `test_access_does_not_depend_on_the_owners` in `tests/sql/ddl/test_partitions_as_tables.py`.
