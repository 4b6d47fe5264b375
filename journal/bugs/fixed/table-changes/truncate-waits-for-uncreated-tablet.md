# A TRUNCATE waited for good for a tablet that had never started

**Found by.** The simulator, in seed 83018271

**How it showed.** Only one of three servers had created a new tablet when its table was truncated. The second returned,
and the third lost its disk. The table stayed unavailable.

**Cause.** The masters asked the tablet to resolve its transactions first, and counted on the lost disk for a majority.
The second server never gets a replica of a dropped tablet.

**Fix.** Such a tablet is dropped at once if a live majority of its voters has never had a term, and has too few
replicas to start one. The fence still needs a majority. The review left two leads. A stale report
did let the masters [skip the drain of a tablet that ran](../replication/late-heartbeat-drops-tablet-without-drain.md), which has the negative test. The other was
that the wait remains if the second server failed to create its replica. It does not: that replica still votes, so the first server leads and
copies to it (`a_drop_does_not_wait_for_a_replica_whose_creation_has_failed`, which passed without a change).

**Cost.** None.

**Test.** `a_truncation_drops_tablets_that_only_one_server_has_created` in `tests/scenario/master/recovery_test.cc`.
