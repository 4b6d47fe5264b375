# A resend waited for an archive on a decommissioned server

**Found by.** The review of the fix of [resends after a truncation](resend-after-truncate-applies-again.md).

**Symptom.** Every attempt timed out, so a restarted producer never got past that sequence.

**Cause.** The masters listed every server that had not been replaced.

**Fix.** They omit a silent server that is decommissioned, or has been silent for the grace period of repairs. The outcome is then unknown.

**Test.** `a_resend_does_not_wait_for_an_archive_whose_server_has_left` in `tests/scenario/client/producer_test.cc`.
