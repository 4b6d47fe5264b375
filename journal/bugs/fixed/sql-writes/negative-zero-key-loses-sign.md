# RETURNING showed a key of -0 that was stored as 0

**Found by:** The journal, reproduced by the independent check of leads.

**Symptom:** `RETURNING` gave -0, and every query 0.

**Cause:** The key encoding has one zero, so that equal keys are equal bytes.

**Fix:** The proposed row gets that zero before constraints and `RETURNING` see it. Keys
[now keep the sign](key-stores-negative-zero-as-zero.md), which replaced this fix.

**Test:** `test_returning_gives_the_stored_zero_of_a_key` in `tests/sql/write/test_write_planning.py`.
