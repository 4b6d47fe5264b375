# A restart behind a rejecting link reverses the commit order

**Found by.** The independent check of the relay fixes

**How it showed.** One server was 80 ms ahead, and its link to a second rejected connections. For 0.4 s after the second
had restarted, its writes committed below acknowledged ones of the first. A link that drops packets is not affected.

**Cause.** `CommitOrder::send_report` took a refused direct call as proof that the peer is down, so `check_answers`
admitted writes before the search for a relay had ended.

**Fix.** A refusal excuses no peer any more. Only the witnesses of the [write lease](separated-leaders-commit-out-of-order.md) do.
The first proposal, to wait for one search after a start, would have missed
[a running server whose relay stops](stopped-relay-of-rejecting-link-reverses-commits.md).

Two other places trusted a refusal. `nyala server decommission` now probes through every other server. The
[fence of an evicted gateway](../operations/decommissioned-probe-servers-block-ddl.md) now outlasts the search for a relay.

**Cost.** While a peer is down, a server admits no write for 2 to 2.5 s after its start.

**Test.** `tests/process/cluster/test_partitioned_commit_order.py`.
