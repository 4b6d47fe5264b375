# After a recovery of the masters, a truncation left a tablet serving on unknown servers

**Found by.** The author of [the fix for known servers](truncation-misses-moved-tablet.md), by reading.

**Symptom.** The survivor had missed the registration of three servers, and a tablet's move to them. They could not reach it. `TRUNCATE` returned, and they kept acknowledging writes, which were lost.

**Cause.** The drop waited for every known server, and nothing names the others.

**Fix.** A recovery fences all servers at once, by a minimum registration epoch in the fence record, and such a drop waits until the timestamp tablet has committed it. A server lifts its fence by registering,
which deletes its dropped tablets first. The tablet's records of producers [count as lost](../producers/resend-applies-again-after-recovered-truncation.md).

Collecting the names from the other tablet servers would miss a server that has shared no tablet with those that are reachable.

**Cost.** After a recovery, each server rejects requests for about one heartbeat, and one that cannot reach the masters until it does. It needs cluster version 6.

**Test.** `a_truncation_fences_the_servers_whose_registration_was_missed` in `tests/scenario/master/unlisted_tablet_test.cc`.
