# A master election during a truncation made a resend unknown

**Found by.** The review of [the fix for slow deletions](undrained-tablet-makes-resend-unknown.md).

**Symptom.** A producer's write was in flight during a `TRUNCATE`, in which the masters elected a new leader. The write had an unknown outcome.

**Cause.** A full report omitted dropped replicas, so the new leader marked the drained tablet as undrained.

**Fix.** A full report has every dropped replica whose ID is not retired. One whose drop is not durable yet is reported as opening.

Seeds 106029407, 106045509, 106051449 and 106065021 have the same symptom, and were not traced. The first three truncate the table, and then have file
errors, a restart of the master, or power losses and corruption.

**Test.** `a_write_in_flight_has_a_known_outcome_after_a_master_restart` in `tests/scenario/client/truncation_faults_test.cc`. On real processes, it takes a fault within milliseconds of the first deletion.
