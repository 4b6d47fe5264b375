# A server refuses a snapshot as too far in the future

**Closed in 0.5.0** by the [timestamp tablet](../../../design/timestamp-tablet.md). A server fetches before it rejects a timestamp, and so accepts every issued one. Test: `a_server_whose_clock_is_far_behind_accepts_an_issued_snapshot` in `tests/scenario/client/commit_order_test.cc`.
The rest describes 0.4.0.

**Found by.** The simulator, in seed 102009389 at 92744a9.

**Symptom.** After clock jumps and restarts, a scan failed with `INVALID_ARGUMENT`. Its timestamp was 90 ms above one server's limit.

**Cause.** That limit is 500 ms above the server's physical time, but another server's clock may lead by 1 s.

**Failed fix.** In 9069ced, the refusal was `REPLICA_LAGGING` up to 1 s above the limit, which clients retry. The seed passed. But reads at chosen
future timestamps then waited instead of failing, so the reproduction of [another bug](future-reads-advance-cluster-time.md) no longer finished.
By reading, each such read also made its gateway avoid the server for 2 s. The change was undone. A fix has to tell a server's timestamp from a user's.

**Test.** `every_server_accepts_the_latest_snapshot_after_restarts_and_clock_jumps` in `tests/scenario/client/clock_faults_test.cc` tests the promise, but does not
reproduce the seed's failure.
