# A write that stops waiting for a lock reports an unknown outcome

**Found by.** One failure of `test_write_that_stops_waiting_has_no_effect` at a load average above 80: 40003 instead of 57014.

**Cause.** A commit on one tablet repeats its step while DDL has locked that tablet. If a request was unanswered at the interruption, `StepFanOut` was to end at the next rejection, with `kCancelled`.
But `FanOut` takes that code as transient, so it repeated the step until the grace period of 1 s ended, and the outcome was then reported as unknown. A request is unanswered for about a round trip
in every 100 ms, which is why only a slow machine showed it.

**A wrong guess.** The suspect was `has_ambiguous_call_`, which is never cleared. That was a second cause: after one lost request, even an hour of rejections ended with an unknown outcome.

**Fix.** The fan-out ends with a final code. After an ambiguous request, the coordinator then aborts the attempt on the tablet, whose record of the abort also rejects a request that arrives later.
If the tablet has accepted the step instead, a commit step fetches its result.

**Test.** `LockedTabletTest` in `tests/scenario/client/transaction_test.cc`, one case for each cause.
