# A replica that caught up from a returned server served too early a snapshot

**Found by.** Reading the replacement of the timestamp tablet. This was never released.

**Symptom.** Servers whose clocks were ahead acknowledged a write and were lost. `nyala recover` replaced the timestamp tablet, and a client fetched a
latest snapshot. One of the servers returned, and its replica moved to a survivor. A scan at that snapshot there lacked the write.

**Cause.** A returned server rejects latest snapshots up to the clock at which it adopted the new tablet. That bound stayed on the server, while its commits did not.

**Fix.** Each Raft frame names the sender's timestamp tablet and the greatest such bound that it knows. The receiver treats the sender as down until it has saved
that bound, and while the sender uses a replaced tablet. A read checks the bound again after it has waited for entries.
A server that has lost its `fence` file cannot tell which tablet it used, so it sets such a bound if the masters say that the tablet has a predecessor.

**Cost.** 16 bytes per frame. Each return of a lost server takes its peers' links down for one save, and fails the snapshots that were fetched before it.

**A wrong test.** The first schedule used three replicas with one survivor. The recovery then gave up the write, so there was nothing to miss.

**Test.** `a_replica_serves_no_snapshot_below_commits_from_a_returned_server` in `tests/scenario/master/timestamp_tablet_test.cc`.
