# A tablet that is never adopted stopped other tables

**Found by.** The second reader of [the fix that withholds routes](table-serves-without-missed-range.md), which caused it.

**Symptom.** Every server had returned after a recovery of the masters. When one stopped later, every older range-partitioned table with one replica took no read or write, also without a replica on that server.

**Cause.** The masters recorded a server's check only once it had no tablet with a skipped ID. Some such tablets stay: the stale replica of a missed range that was dropped while the server was down,
and the tablets of a missed range whose table has also lost a column. That server counted as one with unknown tablets for good.

**Fix.** The masters also record the check if all the server's skipped tablets are described, and no table has a pending adoption.

**Cost.** While an adoption is pending, each heartbeat of such a server runs the planner of skipped tablets.

**Test.** `a_server_with_a_stale_replica_of_a_dropped_range_may_be_down` in `tests/scenario/master/unlisted_tablet_test.cc`. `a_server_that_has_reported_a_missed_tablet_counts_until_its_adoption` shows that no check is recorded too early.
