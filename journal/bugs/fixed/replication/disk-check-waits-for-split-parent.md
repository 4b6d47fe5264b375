# A rebooted server waited for the retention of a split tablet

**Found by.** The simulator, in seed 340413923 at ecfacb85.

**Symptom.** After a reboot, a server listed a waiting replica for up to 2 minutes, and was not ready.

**Cause.** The masters did nothing for a retained parent. So they kept a replica that had been removed before the split. And a new leading master retained a parent
again although a voter had deleted it, which then did not answer the disk check.

**Fix.** Removed replicas are deleted during the retention, which ends once a voter reports its deletion.

**Test.** `a_removed_replica_of_a_retained_parent_is_deleted` and `a_new_master_does_not_retain_a_parent_that_a_voter_has_deleted` in `tests/scenario/client/split_test.cc`.
