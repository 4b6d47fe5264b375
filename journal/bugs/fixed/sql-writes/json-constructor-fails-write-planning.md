# SQL/JSON constructors failed in assignments

**Found by:** The independent check of commits.

**Symptom:** `SET document = JSON_OBJECT(...)` gave XX000 "unrecognized node type".

**Cause:** `extract_inputs` asked for the type of nodes that have none.

**Fix:** It leaves them alone, and the statement uses compare-and-set.

**Test:** `test_assignment_can_use_sql_json` in `tests/sql/write/test_write_planning.py`.
