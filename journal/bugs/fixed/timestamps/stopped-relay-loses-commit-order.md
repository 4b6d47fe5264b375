# Writes committed out of order when a relay stopped

**Found by.** The simulator, in seed 84000730

**How it showed.** Two tablet servers had a broken link, and the server that relayed it restarted. A write committed
below one that had been acknowledged before it began.

**Cause.** `CommitOrder` took a refused connection as proof that the peer was down, and stopped waiting for it. The
refusal came from the relay.

**Fix.** Only a direct call gives that proof. [That was not enough](stopped-relay-of-rejecting-link-reverses-commits.md).

**Cost.** When a relay or a relayed server stops, writes wait for another route, for at most 2.5 s.

**Test.** `writes_stay_ordered_while_the_relays_of_a_broken_link_restart` in `tests/scenario/client/clock_faults_test.cc` tests the promise.
