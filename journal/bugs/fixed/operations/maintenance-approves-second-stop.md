# `nyala server maintenance` approved the stop of a second replica

**Found by.** The independent check of operations.

**Symptom.** It printed "can be stopped" just after another server had stopped, and the tablets lost their majority.

**Cause.** A stopped server counts as live for 3 s, and the command trusted one status.

**Fix.** The status has the sequence number of each heartbeat, and the command returns only once every live server has sent
another. A message at shutdown would not cover a kill.

**Cost.** Up to 0.5 s.

**Test.** `test_maintenance_waits_for_a_server_that_has_just_stopped`.
