# A new range deleted the rows of a range that recovered masters had missed

**Found by.** The author of [the adoption of missed ranges](recovered-masters-delete-added-range.md), by reading. A second reader reproduced it.

**Symptom.** The survivor had missed a partition with 100 rows, and one of its servers was down. The partition was created again, and the server returned. The table had no rows.

**Cause.** An unlisted tablet that overlaps a listed range, or is older than all of them, counts as removed. So any new range could delete it, and so could a rewrite.

**Fix.** A range-partitioned table from before the recovery rejects new ranges and rewrites while it may still adopt a tablet: one that a server has reported and whose majority is not lost,
or an unreported one, if as many servers are down as a majority of its replicas.

Later fixes cover [other changes](truncated-rows-return-with-missed-range.md), [unknown servers and cluster version 5](new-range-deletes-range-on-unknown-servers.md).

**Cost.** Such a table rejects those changes, and the truncation of one partition, while that many servers are down that [have not reported since the recovery](table-serves-without-missed-range.md). With one replica, one server is enough.

**Test.** `test_no_partition_replaces_a_missed_one_whose_server_is_down` in `tests/process/cluster/test_recovered_catalog.py`, and `no_range_is_added_until_a_missed_one_has_a_majority` in `tests/scenario/master/unlisted_tablet_test.cc`.
