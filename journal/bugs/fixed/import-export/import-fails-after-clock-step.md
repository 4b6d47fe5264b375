# An import failed after the clock had stepped back

**Found by:** The independent check of the fixes. One of them caused it.

**Symptom:** For two minutes, a new import of the same path failed partway and blamed a later import.

**Cause:** Its sequence numbers started at the wall time, below those of the earlier import.

**Fix:** They start at the monotonic time, and the session's name includes the boot ID. The cluster's time was rejected:
a time that all tablets have passed needs all of them to be available.

**Cost:** An import does not fence a request that was sent before its machine rebooted.

**Test:** `tests/process/interchange/test_import_clock_step.py`.
