# A new server could not restart without the masters

**Found by.** One failure of `an_old_copy_is_rejected_by_voters_that_joined_after_the_move`. With `--gtest_random_seed` from 1 to 600,
it failed 30 times, always with a write that timed out.

**Cause.** In 20 of those runs the test was wrong: it copied a server before that had created its replica, so the copy had no peer.
The other 10 were this bug. A server without the file `gateway-fence` does not start without the masters. A new server saved that file in
the background, after it had begun to serve, and the test stopped it within those milliseconds. Nothing was lost.

**Fix.** The first fence is saved before the server serves. The test also waits for all replicas now, and passes seeds 1 to 900.

**Cost.** One file replacement at a server's first start.

**Test.** `a_server_stores_its_first_gateway_fence_before_it_serves` in `tests/scenario/master/missing_witness_test.cc`.
