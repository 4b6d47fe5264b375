# The status was healthy without a working gateway

**Found by.** The independent check of the console.

**Symptom.** A killed gateway vanished when the leading master changed, and the only one after ten minutes. A gateway with a
paused postmaster was "live".

**Cause.** Gateways were listed only in the leader's memory. The reports come from a worker, which does not need the postmaster.

**Fix.** The catalog stores the listed addresses, and that there was one. The worker signals the postmaster each second, and
reports only if the last signal was handled. A test connection would have forked a backend each time.

**Test.** `a_new_leading_master_knows_the_gateways_that_are_down` in `tests/scenario/master/status_test.cc`;
`test_a_gateway_with_a_paused_postmaster_is_down`.
