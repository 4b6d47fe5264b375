# A server refused a snapshot as too far in the future

**Found by.** The simulator, in seed 102009389 at 92744a9.

**Symptom.** After clock jumps and restarts, a scan failed with `INVALID_ARGUMENT`. Its timestamp was 90 ms above one server's limit.

**Cause.** That limit is 500 ms above the server's physical time, but another server's clock may lead by 1 s.

**Fix.** Up to 1 s above the limit, the refusal is `REPLICA_LAGGING`, which clients retry. It still does not move the clock.

**Cost.** A request at a chosen timestamp in that interval waits instead of failing.

**Test.** That seed, and `a_timestamp_that_another_server_may_have_issued_is_retriable` in `tests/tserver/client_input_test.cc`.
