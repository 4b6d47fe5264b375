# Writes committed out of order when the relay of a rejecting link stopped

**Found by.** The fourth independent check of the core.

**How it showed.** The link between two tablet servers answered with resets, and the third restarted. After 0.3 s, a snapshot had a write without an earlier acknowledged one.

**Cause.** The failed search for another relay returned to the direct route, whose refusal counted as proof that the peer was down.

**Fix and cost.** Those of the [write lease](separated-leaders-commit-out-of-order.md).

**Test.** `tests/process/cluster/test_partitioned_commit_order.py`, and `a_server_behind_rejecting_links_is_awaited_until_its_lease_ends` in `tests/scenario/client/write_lease_test.cc`.
