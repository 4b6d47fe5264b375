# An old handle cannot scan while a range drop waits

**Found by.** The review of [the fix for a deadlocked drop](range-drop-deadlocks-with-unstarted-range.md). It shows without that fix too.

**Symptom.** While a range's only server is down, another range is added and the first is dropped. A handle from before both gets `SCHEMA_MISMATCH`
for scans of a healthy range, until that server returns.

**Cause.** Only a request by name accepts the routes from before the drop. A refresh by ID waits for the new ones.

**Fix.** A refresh installs those routes if they are newer than its own, and keeps waiting for the final ones.

**Test.** `tests/process/python/test_old_handle_during_range_drop.py`.
