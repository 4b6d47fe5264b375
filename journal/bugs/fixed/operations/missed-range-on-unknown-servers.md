# A table serves without a missed range on unknown servers

**Found by.** The author of [the guard for missed ranges](new-range-deletes-missed-range.md), by reading.

**Symptom.** The survivor has missed the registration of servers and the addition of a range, and every replica of one of its tablets is on such servers that are down.
Scans succeed without that range, and the table accepts DDL. The rows return with the servers, also after a `TRUNCATE`. After a new range they appear [as `recovered_N`](new-range-deletes-range-on-unknown-servers.md).
After `ADD COLUMN` they appear there only if the table lists no other range, and otherwise stay on disk, in no table.

Scans also succeed without a missed range whose servers are down, if the survivor has missed a lower `replication_factor`, or before cluster version 6.

**Cause.** The masters count the servers that they know, and compare that with the replication factor that they know.

**Fix.** [Recovery is one explicit step](../../../design/explicit-recovery.md). The table is withheld until the operator has checked the list of servers.

**Test.** `tests/process/cluster/test_unlisted_tablets.py`.
