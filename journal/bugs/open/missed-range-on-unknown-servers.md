# A table serves without a missed range on unknown servers

**Found by.** The author of [the guard for missed ranges](../fixed/operations/new-range-deletes-missed-range.md), by reading.

**Symptom.** The survivor has missed the registration of servers and the addition of a range, and every replica of one of its tablets is on such servers that are down.
Scans succeed without that range, and the table accepts DDL. The rows return with the servers, also after a `TRUNCATE`. After a new range they appear [as `recovered_N`](../fixed/operations/new-range-deletes-range-on-unknown-servers.md).
After `ADD COLUMN` they appear there only if the table lists no other range, and otherwise stay on disk, in no table.

Scans also succeed without a missed range whose servers are down, if the survivor has missed a lower `replication_factor`, or before cluster version 6.

**Cause.** The masters count the servers that they know, and compare that with the replication factor that they know.

**Options.** None was built. The tablet servers' lists of addresses could name the unknown servers, but they are in memory only and up to 30 s old. A complete fix logs each registration in the timestamp tablet before the server gets a replica.
A range that the reported tablets cover in part could block its table, but nothing would end that if an unknown server never returns, since it cannot be decommissioned.

**Workaround.** After a recovery of the masters, start every tablet server before the gateways.

**Test.** `tests/known_bugs/test_missed_range_on_unknown_servers.py`.
