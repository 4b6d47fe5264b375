# A partition whose owner has no privileges on its table

**Found by** the independent check of privileges.

**Symptom.** Every query gave 42501.

**Cause.** A partition is [a view](../../../design/partition-of.md). PostgreSQL checks a view's table for the view's owner.

**Fix.** The planner step removes that check from a read, and gives that of a write to the table's owner.

**Test.** `test_access_does_not_depend_on_the_owners` in `tests/sql/ddl/test_partitions_as_tables.py`.
