# A regclass array in a view can name a temporary table that shadows a permanent one

**Found by:** A reading of the fix of `replay-skips-hidden-temporary-reference.md`.

**Symptom:** The array names the temporary table on the original gateway, and the permanent one on the others and after
a restart.

**Cause:** PostgreSQL records no dependency for the element, and the statement also succeeds without the temporary
table.

**Fix:** The statement fails with 0A000 unless it stores the same constants as the probe without the temporary relations.
Single OIDs are not compared: they have dependencies, and a `serial` column's differs between the two runs.

**Cost:** DDL whose text names a temporary relation scans five system catalogs twice.

**Test:** `test_array_cannot_name_a_shadowing_temporary_table` in `tests/sql/ddl/test_temporary_references.py`.
