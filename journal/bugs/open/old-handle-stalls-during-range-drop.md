# An old handle cannot scan while a range drop waits (open)

**Found by.** The review of [the fix for a deadlocked drop](../fixed/table-changes/range-drop-deadlocks-with-unstarted-range.md). It shows without that fix too.

**Symptom.** While a range's only server is down, another range is added and the first is dropped. A handle from before both gets `SCHEMA_MISMATCH`
for scans of a healthy range, until that server returns.

**Cause.** Only a request by name accepts the routes from before the drop. A refresh by ID waits for the new ones.

**Fix.** None was tried. A refresh could accept those routes if they are newer than its own.

**Test.** `tests/known_bugs/test_old_handle_stalls_during_range_drop.py`.
