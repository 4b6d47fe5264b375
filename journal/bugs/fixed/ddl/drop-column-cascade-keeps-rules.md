# `DROP COLUMN ... CASCADE` left another table's rules outdated

**Found by:** a reading of the code during the independent checks.

**Symptom:** Dropping a serial column also dropped another table's default that used its sequence. Native writes to that
table were still refused for lack of the default.

**Cause:** `ALTER TABLE` was not among the statements whose effect on other tables is recorded.

**Fix:** It is, if one of its commands has `CASCADE`.

**Test:** `tests/sql/ddl/test_object_dependencies.py`, `test_a_cascading_column_drop_updates_the_rules_of_other_tables`.
