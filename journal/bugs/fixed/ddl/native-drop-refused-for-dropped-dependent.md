# A dropped table's foreign key blocked a native drop

**Found by:** the independent review of the fixes of DDL.

**Symptom:** While no gateway ran, `drop_table` was refused because of a foreign key of a table that was already
dropped.

**Cause:** [The new refusal](native-drop-removes-policy.md) relied on a gateway to remove outdated dependencies.

**Fix:** Each dependency names the table and column that own its object, and the masters remove it with those.

**Test:** `tests/sql/ddl/test_object_dependencies.py`, `test_the_objects_of_a_dropped_table_block_no_native_drop`.
