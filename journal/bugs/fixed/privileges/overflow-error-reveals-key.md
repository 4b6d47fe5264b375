# An overflow revealed a key

**Found by:** the independent check of privileges.

**Symptom:** The detail of 22003 or 22012 in a `SECURITY DEFINER` function had the key of a row that its caller could not read.

**Cause:** Only the privileges of the owner of the function were checked.

**Fix:** Errors for which PostgreSQL describes no row have the key only if the outer role can read it too.

**Cost:** None.

**Test:** `tests/sql/security/test_chosen_snapshots.py`.
