# Decommissioning beside a silent server can stop all writes

**Closed in 0.5.0** by the [timestamp tablet](../../../design/timestamp-tablet.md). There are no witnesses any more, and a decommissioning moves the voters of the timestamp tablet before it returns. Test: `tests/process/cluster/test_decommissioned_voters.py`.
The rest describes 0.4.0.

**Found by.** The review of [the second fix of the former witnesses](decommission-in-partition-reverses-commits.md).

**Symptom.** One of six tablet servers was powered off. Three others were decommissioned, and powered off as soon as the commands returned.
In 6 of 8 runs, the remaining two then refused all writes. Waiting 8 s before the power-off avoids it.

**Cause.** The masters keep the former list of witnesses until half of it, or all current witnesses, have sent a later heartbeat. That rule came with
[the fix for witnesses that change in a partition](separated-leaders-commit-out-of-order.md). `nyala server decommission --accept-data-loss`
for the silent servers ends the outage.

**Failed fix.** Removing decommissioned servers from that list [reversed commits](decommission-in-partition-reverses-commits.md). The rule stays, since
the wrong order was worse. Letting the command wait for the new list was not tried.

**Test.** `tests/known_bugs/test_decommission_beside_unresponsive_witness_stops_writes.py`.
