# A wrong wall clock made writes in flight unknown

**Found by.** A review of the simulator, which accepted `OUTCOME_UNKNOWN` in every seed with clock jumps.

**Symptom.** Without that tolerance, 12 of 1,200 seeds failed: a retry after a few seconds was older than the retry records.

**Cause.** There were two. The records survived a step of time, but the test of the first attempt's age did not. And a restarted server
reported its unchecked wall clock, which clients took as the time of their first attempt.

**Fix.** A tablet remembers its last 16 skipped intervals. If they show that a record would still exist, it answers that no attempt has
applied, and the client starts again. Applying the write at once was rejected, because replicas that were upgraded at different log
positions know different intervals. With only that, 9 of 1,500 seeds still failed. A server now reports no time until it leads or has a
peer's.

**Test.** `a_write_in_flight_survives_a_step_of_time` in `tests/scenario/client/producer_test.cc`, and the simulator without the tolerance.

## Sole voters

**Found by.** Simulator seed 620, after the fix above.

**Cause.** Servers without a common tablet do not synchronize their clocks, but the client took the time of a first attempt from any
server. Here it was 15 days ahead of the tablet's server. The attempt got no response, and the tablet refused the retry as outside the window.

**Fix.** The client uses the clock of the server that receives the write. Without a recent reading, it fetches one for a tablet with one
replica, and uses another server's otherwise. Renewing a first attempt that lies in the future was rejected: a delayed copy of it
could enter the window after the record of the renewed write has expired, and apply again.

**Cost.** One more round trip for a write to a tablet with one replica, if the client has not written to its server for 20 s.

**Not covered.** Such a write to a replicated tablet can still take its time from a server that has no peer in common with the tablet's.

**Test.** `a_retry_applies_once_although_another_server_is_days_ahead` in `tests/scenario/client/clock_faults_test.cc` tests the promise. On 0.4.0's code it also passes
without this fix, probably because the write leases carry time between all servers. An earlier scripted test did not reproduce the failure either.
