# A regclass array in a view can name a temporary table that shadows a permanent one

**Found by:** A reading of the fix of `bug-replay-skips-hidden-temporary-reference.md`.

**Symptom:** The array names the temporary table on the original gateway, and the permanent one on the others and after
a restart.

**Cause:** PostgreSQL records no dependency for the element, and the statement also succeeds without the temporary
table.

**Fix:** **Open**, and not attempted. It needs a comparison of the definitions that the probe and the statement store.

**Cost:** None.

**Test:** `tests/known_bugs/test_array_names_shadowing_temporary_table.py`.
