# A producer's applied rows were reported as not applied

**Found by.** The independent check of clients' histories.

**Symptom.** A restarted producer resent a sequence during an outage and got `NOT_APPLIED`. It submitted the rows under the next number, and
they applied twice.

**Cause.** The client considered only its own attempts.

**Fix.** A producer's rows are `NOT_APPLIED` only if a tablet's record proves it: the sequence has other rows, or was overtaken. Every other
failure is `UNKNOWN`, and [the sequence can be sent again](../sequences/writer-refuses-retry-of-own-sequence.md). An existing test expected
`NOT_APPLIED` after a timeout. The client cannot tell that case from this one, so the test now expects `UNKNOWN`.

**Test.** `a_resend_that_times_out_is_unknown_and_can_be_repeated` in `tests/scenario/client/producer_test.cc`.
