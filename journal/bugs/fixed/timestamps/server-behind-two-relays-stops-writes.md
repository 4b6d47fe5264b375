# A server behind two relays stopped the writes of another

**Closed in 0.5.0** by the [timestamp tablet](../../../design/timestamp-tablet.md). A leader needs a majority of its voters, and no other leader. Tests: `tests/process/cluster/test_partitioned_commit_order.py`.
The rest describes 0.4.0.

**Found by.** The review of the [write leases](separated-leaders-commit-out-of-order.md).

**How it showed.** A server reached only one peer, whose link to a leader was broken too. That leader acknowledged no write. This was never released.

**Cause.** The witnesses heard the server, so it could have a lease, and a connection has at most one relay.

**Fix.** A server that leads no tablet releases its lease while it cannot reach a peer that the witnesses hear. **Open** if both lead tablets: then neither acknowledges
writes until one of the links is repaired. Choosing one of them was not attempted.

**Cost.** A server that is elected meanwhile admits writes up to 0.5 s later.

**Test.** `a_server_without_leaders_behind_two_relays_stops_no_write` in `tests/scenario/client/write_lease_test.cc`.
`tests/known_bugs/test_server_behind_two_relays_stops_writes.py` shows the open case.
