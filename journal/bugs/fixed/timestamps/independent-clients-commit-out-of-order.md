# The commits of independent clients were stamped in reverse order

**Found by.** Reading, during the fix of [snapshots that included later writes](snapshot-includes-later-writes.md).

**Symptom.** Client A finishes a write to one tablet, and tells client B outside the database. B then writes to another tablet, whose
leader's clock is behind. A snapshot between the two timestamps showed B's write without A's.

**Cause.** Time passed between the two leaders only in frames, heartbeats and the requests of one client or gateway.

**Fix.** All tablet servers exchange their clocks, stamp above a floor that follows the fastest, and acknowledge a write only once every
floor is known to have passed it ([replication.md](../../../../docs/internals/timestamps.md)).

| Alternative | Why not |
|---|---|
| Choosing snapshots that split no such pair | A caller may read at any timestamp, such as that of B's commit |
| A timestamp service, or intervals around the masters' clock | Writes must continue without masters. An election also moves time 200 ms ahead, which every write would have had to wait out |
| A round to all servers for each commit | One slow or paused server would delay every write. It remains for the timestamps that are ahead of the floors |
| Floors that follow each other | Cluster time could never slew back, so they follow the servers' own clocks |

The first version stalled writes for 2.5 s when a server was paused just after the cluster's first table was created, before any floor had
been reported. Three failover tests showed that. A server now reports its first floor before it reports its first leader.

**Not covered.** Two servers that could not reach each other for over 2 s kept committing, each with its own majority.
[Write leases](separated-leaders-commit-out-of-order.md) followed. The extrapolation also needs monotonic clocks whose rates differ by at most 200 ppm.

**Cost.** Single inserts on 6 servers of a busy machine had medians of 1.54, 1.50 and 1.36 ms, against 1.53, 1.38 and 1.35 ms on 4fd9896,
in alternating runs. The rest is counted. Two calls a second and two connections for each pair of tablet servers. One more round trip for the writes
of the 200 to 500 ms after an election or a restart. A server that starts or resumes admits no write for one round trip, for 1 s if the
masters are down, and for up to 2.5 s if a server is silent.

**Test.** Four tests in `tests/scenario/client/real_time_order_test.cc`, and `tests/process/python/test_commit_order.py`. The new calls changed the random
delays under which `stops_the_work_of_the_servers_when_a_scanner_is_destroyed` had passed. Its executors now have a fixed delay. The
simulator checks the order of all writes.
