# The old copy of a moved data directory voted

**Found by.** The independent check of the limits that the journal and the manual admitted.

**Symptom.** A directory ran on a second machine while the master was down. Its old copy then started on the first, elected a
leader with a lagging voter, and 99 of 100 rows were lost.

**Cause.** The boot record of the first machine was still valid, and the peers that knew better were down during the start, when
they were asked.

**Fix.** Each start without a proof begins a new *lineage*, which every Raft frame carries. A peer stores it before it answers a
state request, and all voters must answer before the disk votes. So each of them refuses the frames of the old copy, whenever they
meet, and that takes a new identity. Incarnations and WAL positions cannot do this, because the old copy overtakes them by
restarting. A counter in the lineage replaces the proposed list of retired IDs.

Voters that join later needed [another fix](later-voters-accept-old-copy.md).

**Cost.** 8 bytes in each frame. A disk check after a reboot can take 0.5 s longer.

**Test.** `an_old_copy_is_rejected_after_the_disk_has_run_on_another_machine` in `tests/scenario/master/disk_evidence_test.cc`.
