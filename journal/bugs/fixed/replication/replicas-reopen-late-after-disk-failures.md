# A tablet stayed unavailable for up to 26 s after its disks worked again

**Found by.** The simulator, in two of about 1,300 seeds, once it stopped accepting every timeout after a fault.

**Symptom.** The disks of all three replicas hung, and then recovered. The tablet served again 20 s later. Nothing was lost.

**Cause.** A replica on a failed disk waits for a copy, and opens its own files only after a backoff and five failure timeouts. With no running replica, no copy can succeed,
and nothing ended the backoff when the disk became usable.

**Fix.** Once a disk's probes succeed again, its failed replicas open their files at once, as after a restart, unless a copy is running.

**Failed attempt.** Only shortening the backoff left delays of 20 s. The failed replicas take turns to lead in order to hand over their logs, and each such leader postponed the others' reopening.

**Cost.** None.

**Test.** `a_tablet_serves_soon_after_the_disks_of_all_its_replicas_work_again` in `tests/scenario/client/several_disks_test.cc`.

**A second form.** Without the simulator's exemption, seed 31000798 failed. Its servers had started without the disk, so their replicas did not know which disk to wait for, and reopened 20 s late.
A replica whose directory is missing now watches all disks. Its test is `a_tablet_serves_soon_after_the_disks_that_its_servers_started_without`.
