# A tablet stays unavailable for up to 26 s after its disks work again (open)

**Found by.** The simulator, in two of about 1,300 seeds, once it stopped accepting every timeout after a fault.

**Symptom.** The disks of all three replicas hung, and then recovered. The tablet served again 20 s later. Nothing was lost.

**Cause.** A replica on a failed disk waits for a copy, and opens its own files only after a backoff and five failure timeouts. With no running replica, no copy can succeed,
and nothing ends the backoff when the disk becomes usable.

**Fix.** None was tried. A disk that becomes usable could end the backoff of its replicas.

**Test.** The expected failure `a_tablet_stays_unavailable_after_its_disks_work_again` in `tests/scenario/client/known_bugs_test.cc`.
