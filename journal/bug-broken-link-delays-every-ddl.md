# A broken link to the only tablet server stalled DDL and sequences

**Found by.** The independent check of the replication fixes

**How it showed.** With three masters and one tablet server whose link to the leader was broken, `CREATE VIEW` took 9 s,
and `CREATE TABLE` and an insert with `nextval` timed out.

**Cause.** `PositionRecorder` used no relays. Only tablet servers relayed the commands of the masters.

**Fix.** `PositionRecorder` uses the relays of the commands. The other masters relay if no tablet server can.
`GatewayRegistry` has no relays either; that was not tried.

**Cost.** None.

**Test.** `other_masters_relay_ddl_to_the_only_tablet_server` in `tests/master/broken_link_test.cc`.
