# Masters in a restart loop stopped all writes

**Found by.** The review of the [write leases](separated-leaders-commit-out-of-order.md).

**How it showed.** A tablet server had left, and each master was killed 1.2 s after each start. Every write timed out. This was never released.

**Cause.** For its first 2 s a witness cannot report a server as silent, and that counted as hearing it.

**Fix.** Such a witness abstains: it reports nothing and grants nothing.

**Cost.** While a listed server is down, a witness grants no lease in its first 2 s.

**Test.** `restarting_masters_do_not_revive_a_dead_server` in `tests/scenario/client/write_lease_test.cc`.
