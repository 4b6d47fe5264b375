# `LOCK TABLE` was accepted through a temporary view

**Found by:** a reading of the code during the independent checks.

**Symptom:** An exclusive lock on a temporary view of a Nyala table succeeded, although it excluded no other gateway.

**Cause:** Only the named relation was checked, and PostgreSQL also locks the relations of a view.

**Fix:** The check follows views, and refuses with 0A000 if it reaches a permanent relation.

**Test:** `tests/sql/ddl/test_object_dependencies.py`, `test_a_temporary_view_does_not_allow_locking_its_table`.
