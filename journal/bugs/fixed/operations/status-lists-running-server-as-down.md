# The status listed a running server as down

**Found by.** The independent check of operations.

**Symptom.** After one start without its disk, a server was listed twice for good, as live and as down.

**Cause.** A known identity that returns replaces nobody, so the interim identity stayed an ordinary server that was down.

**Fix.** An identity has lost its address while another one reports from there. That is derived from the heartbeats and not
stored, so old catalog entries replay unchanged, existing clusters are corrected too, and servers can still exchange addresses.

**Test.** `a_server_that_has_started_once_without_its_disk_is_not_down` in `tests/scenario/master/status_test.cc`.
