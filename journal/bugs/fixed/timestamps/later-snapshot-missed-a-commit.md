# A later snapshot missed a commit that an earlier one showed

**Found by.** Seed 70707 of the [recorded histories](../../../results/histories-with-views-and-changes.md), once, at 979d9fbd.

**How it showed.** A session ran queries in turn and noted `nyala.last_snapshot_timestamp` after three of them. It then read one row by key at each of those timestamps.
An earlier one showed a concurrent pipeline's update of that row, and a later one did not. The later query read one range, which that pipeline also wrote.

**Cause.** A latest read whose tablets had one leader used that leader's clock, lowered to just below its first uncommitted entry, so that it waited for no sync.
The fetch beside it only issued that timestamp. The rows were current for those tablets, but the timestamp could precede earlier snapshots and the acknowledged commits of other tablets.

Reporting another timestamp would not have sufficed. Let an entry at 100 be uncommitted on tablet A, let a query fetch 150, and let a write to tablet B be acknowledged at 200.
A read of A then begins and lacks the entry. The query later shows the entry without the write. No order of these four agrees with real time.

**Why no test found it.** The simulator compared only the results of `get_latest_snapshot` with earlier operations, and checked other reads against the writes of their own keys.
A directed run on real processes read a table that had no writer, and so no uncommitted entry.

**Fix.** The leader reads at the result of its fetch, like every other latest read. `wait_until_latest` and its confirmation round are gone:
the leader renews its closed timestamp limit during the fetch, which takes one round per 100 ms and tablet instead of one per read.
The cost is that such a read waits for the entries that are in flight on its tablets, as scans of several servers always did. In `TrafficTest`, where every write changes every row,
the p99 of a point read rose from 10.6 to 17.0 ms of virtual time. [An entry that blocks every WAL](../disk-space/write-awaiting-space-blocks-scans-and-drop.md) now delays its tablet's point reads too.

**Tests.** Two schedules in `real_time_order_test.cc`. The simulator now orders every latest read, and 6 of 12 seeds failed that check before the fix.
