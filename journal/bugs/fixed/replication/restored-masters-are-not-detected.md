# Masters that were all restored served their old catalog

**Found by.** The independent check of operations.

**Symptom.** They started before the tablet servers. Sequence values repeated, and a new table got the tablet IDs, and so the
rows, of one that the image lacked.

**Cause.** A master was accepted once all others accepted it. The tablet servers' positions were compared only while a master was
missing.

**Fix.** A master without a valid boot record waits for the tablet servers unless another master has passed its check. It polls
the masters again every 3 s, because the tablet servers stop coming once there is a leader. Comparing positions in later
heartbeats does not work: a running master overtakes them. Without a reboot, the masters' disks are also
[refuted](restored-sole-voter-loses-writes.md).

**Cost.** After a reboot of all masters, they become ready only 3 s after a tablet server has reached them.

**Test.** `masters_that_were_all_restored_and_rebooted_do_not_serve` in `tests/scenario/master/disk_evidence_test.cc`.
`a_single_master_with_an_old_catalog_stops_and_deletes_nothing` now expects a wait first, and the stop when the first tablet server
knows nothing.
