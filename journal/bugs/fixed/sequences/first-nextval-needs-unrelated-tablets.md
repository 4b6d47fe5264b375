# The first `nextval` needed unrelated tablets

**Found by:** the review of the fixes to DDL.

**Symptom:** After a gateway, a tablet server and the leading master had failed, the first `INSERT` into an available table
with a `serial` key timed out.

**Cause:** [Another fix](sequence-restart-repeats-values.md) made the first block of every sequence wait until the
catalog is in force. A new leader did not know that the dead gateway had applied it, and so waited for a fence on every
tablet.

**Fix:** Only a restarted sequence waits. And within 250 ms the masters record which position is in force, which also serves
DDL that changes nothing.

**Test:** `a_new_leading_master_knows_which_ddl_is_in_force` in `tests/scenario/master/gateway_fence_test.cc`.
