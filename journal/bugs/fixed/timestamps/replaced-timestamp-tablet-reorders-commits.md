# A snapshot after a replaced timestamp tablet lacked an acknowledged write

**Found by.** The check of suspected failures.

**Symptom.** Two of three timestamp voters acknowledged a write and failed. The survivors' clocks were an hour behind. A snapshot that was held after `nyala recover` showed the table without that write once the two returned.

**Cause.** Returned servers rejected such a snapshot only if the request named its fetch. A held snapshot is read by its timestamp alone.

**Fix.** The fence record names the tables that had no surviving majority at the replacement, and the new tablet's first timestamp. Servers reject every snapshot of those tables from there
to the clock with which a lost server has returned. Other tables cannot have such commits. Rejecting the interval for all tables would have broken their consumers and backups after a mere partition.

**What cannot be fixed.** The survivors have no bound of what the lost majority has issued, since that needs neither them nor a master. So a write after the recovery can have a lower commit timestamp
than one that only the lost servers have. Only discarding the latter would restore the order. No snapshot shows the later write without the earlier one.

**Cost.** Those snapshots fail with `SNAPSHOT_NOT_CONFIRMED` for good. The check needs cluster version 6.

**Test.** `tests/scenario/master/timestamp_tablet_test.cc`. The simulator now also replaces the timestamp tablet with wrong clocks.
