# A cursor backdated a `SECURITY DEFINER` function

**Found by:** the independent check of privileges.

**Symptom:** After `DECLARE`, `RESET nyala.snapshot_timestamp` and `FETCH`, the function of another role read the earlier state.

**Cause:** The check ran only while the setting was on, but nested statements inherit the snapshot.

**Fix:** A snapshot records the role that chose it, and every statement that uses it is checked against that role.

**Cost:** None.

**Test:** `tests/sql/security/test_chosen_snapshots.py`.
