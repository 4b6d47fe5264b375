# A master election during a truncation makes a resend unknown (open)

**Found by.** The review of [the fix for slow deletions](../fixed/producers/undrained-tablet-makes-resend-unknown.md).

**Symptom.** A producer's write was in flight during a `TRUNCATE`, in which the masters elected a new leader. The write had an unknown outcome.

**Cause.** A full report omits dropped replicas, so the new leader marks the drained tablet as undrained.

**Fix.** None was tried.

Seeds 106029407, 106045509, 106051449 and 106065021 have the same symptom, and were not traced. The first three truncate the table, and then have file
errors, a restart of the master, or power losses and corruption.

**Test.** `known_bug_a_master_restart_makes_a_write_in_flight_unknown` in `tests/scenario/client/truncation_faults_test.cc`. On real processes, it takes a fault within milliseconds of the first deletion.
