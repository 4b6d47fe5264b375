# A materialized view ignored `ONLY`

**Found by:** the third independent check of operations.

**Symptom:** A materialized view of `ONLY` a table with partitions stored all their rows. PostgreSQL stores none.

**Cause:** The gateway's own queries may use `ONLY`, and are recognized by the role in their permissions. A materialized view's rule has its owner there too.

**Fix:** That role is removed for such a table, so the query gives 0A000 like any other. It runs as the owner anyway.

**Cost:** Such a view of an earlier release cannot be refreshed, also in a dump, until it is defined without `ONLY`.

**Test:** `test_only_is_rejected_for_a_table_with_partitions` in `tests/sql/ddl/test_materialized_views.py`.
