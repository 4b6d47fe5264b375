# A producer could not repeat a sequence that had failed

**Found by.** The independent check of earlier leads.

**Symptom.** After `TIMED_OUT`, the same writer refused the sequence as out of range.

**Cause.** Each number had to exceed the previous one, whatever its result.

**Fix.** A session may go back to its lowest failed number once its later submissions have finished.

**Test.** `a_resend_that_times_out_is_unknown_and_can_be_repeated` in `tests/scenario/client/producer_test.cc`.
