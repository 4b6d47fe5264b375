# A rename that was rolled back stayed cached

**Found by:** the independent check of commits.

**Symptom:** After a column rename was rolled back under an open cursor, the session's next `ALTER TABLE` failed with
22023.

**Cause:** The fetch cached the schema of a relation that PostgreSQL had invalidated but not yet rebuilt.

**Fix:** The schema of an invalid relation is not cached.

**Test:** `tests/sql/ddl/test_rolled_back_ddl.py`.
