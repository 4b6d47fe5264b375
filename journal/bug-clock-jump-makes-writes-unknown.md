# A wrong wall clock made writes in flight unknown

**Found by.** A review of the simulator, which accepted `OUTCOME_UNKNOWN` in every seed with clock jumps.

**Symptom.** Without that tolerance, 12 of 1,200 seeds failed: a retry after a few seconds was older than the retry records.

**Cause.** There were two. The records survived a step of time, but the test of the first attempt's age did not. And a restarted server
reported its unchecked wall clock, which clients took as the time of their first attempt.

**Fix.** A tablet remembers its last 16 skipped intervals. If they show that a record would still exist, it answers that no attempt has
applied, and the client starts again. Applying the write at once was rejected, because replicas that were upgraded at different log
positions know different intervals. With only that, 9 of 1,500 seeds still failed. A server now reports no time until it leads or has a
peer's.

**Test.** `a_write_in_flight_survives_a_step_of_time` in `tests/client/producer_test.cc`, and the simulator without the tolerance.
