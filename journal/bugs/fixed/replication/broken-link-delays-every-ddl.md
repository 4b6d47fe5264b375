# A broken link to the only tablet server stalled DDL and sequences

**Found by.** The independent check of the replication fixes, and the review of this fix

**How it showed.** With three masters and one tablet server whose link to the leader was broken, `CREATE VIEW` took 9 s,
and `CREATE TABLE` and an insert with `nextval` timed out. So did `CREATE TABLE` if the leader reached none of three
servers.

**Cause.** `PositionRecorder` used no relays. Only tablet servers relayed the commands of the masters.

**Fix.** `PositionRecorder` uses the relays of the commands, and repeats a call that a change of the route has closed.
The other masters relay too. [`GatewayRegistry`](fence-has-no-relay.md) had no relays either.

**Cost.** None.

**Test.** `other_masters_relay_ddl_*` in `tests/scenario/master/broken_link_test.cc`. No test shows the repeated call.
