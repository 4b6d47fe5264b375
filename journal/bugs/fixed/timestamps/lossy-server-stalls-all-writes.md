# Packet loss at one server stalled the writes of all

**Found by.** The review of the [write leases](separated-leaders-commit-out-of-order.md).

**How it showed.** With 60% loss at a server without replicas, writes to the others stalled for up to 3.6 s. This was never released.

**Cause.** Some of its calls reached the witnesses, so nobody excused it, while its floor ran out at a leader that it did not reach.

**Fix.** It [releases its lease](server-behind-two-relays-stops-writes.md) before that floor runs out. A lossy server that still leads, as a sole voter does, can cause those stalls.

**Cost.** See there.

**Test.** That of the release. Random loss was checked only with the review's script. The open case is in
`tests/known_bugs/test_server_behind_two_relays_stops_writes.py`.
