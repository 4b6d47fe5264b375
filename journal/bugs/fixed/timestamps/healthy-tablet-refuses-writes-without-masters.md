# A running tablet refuses writes without the masters

**Closed in 0.5.0** by the [timestamp tablet](../../../design/timestamp-tablet.md). The masters no longer matter. Writes wait only without a majority of the timestamp tablet, which is a documented limit: the rest cannot tell that from a partition. Test: `a_majority_of_the_tablet_servers_needs_no_master` in `tests/scenario/client/commit_order_test.cc`.
The rest describes 0.4.0.

**Found by.** The independent check of the write leases.

**How it showed.** With most masters and half of the tablet servers down, tablets that have a majority admit no writes.
In 0.3.0 they did.

**Cause.** The [write lease](separated-leaders-commit-out-of-order.md) needs a majority of one of the two groups.

**Fix.** None. The remaining servers cannot tell this from a partition whose other side writes, so they must either wait
or risk commits in reverse order.

**Cost.** This is the cost of that fix.

**Test.** `tests/known_bugs/test_healthy_tablet_rejects_writes_without_masters.py`.
