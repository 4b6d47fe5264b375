# A former identity kept the masters from starting after a power loss

**Found by.** The independent check of the fix for [restored masters](../fixed/replication/unreachable-witnesses.md), which caused it.

**Symptom.** A tablet server had once started on an empty mount point. After a later power loss the masters waited for it, although it ran.

**Cause.** A disk that returns replaces nobody, so the mount point's identity still counted as a witness.

**Fix.** Only the identity that registered last at an address is one. Accepting any identity from that address would be simpler, but an
empty mount point would then excuse the disk that has the evidence. So a disk that is lost during the outage still needs
`nyala trust-disk`, as its tablets do.

That simpler rule was built later. The expected failure below then passed, but a restored master reserved the same sequence values twice
(`an_empty_mount_point_does_not_vouch_for_a_restored_master`), so it was not kept. All running disks are the same in both cases, because one
tablet server suffices to witness a change. Requiring two would let the masters start without one, but would stop DDL and sequences
whenever only one tablet server runs.

**Cost.** None.

**Test.** `a_rebooted_master_does_not_wait_for_the_identity_of_a_mount_point` in `tests/scenario/master/silent_witness_test.cc`.
For a lost disk, `tests/process/cluster/test_trust_disk.py` shows that the command ends the wait without a loss, and
`test_the_cluster_resumes_after_a_disk_was_replaced_in_a_power_loss` is an expected failure.

**Since 0.5.0** only the disks of the timestamp voters matter. That tablet waits for a missing voter after a power loss [like any other](limits-of-disk-checks.md#a-rebooted-voter-waits-while-another-is-down).
