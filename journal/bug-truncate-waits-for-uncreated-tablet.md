# A TRUNCATE waited for good for a tablet that had never started

**Found by.** The simulator, in seed 83018271

**How it showed.** Only one of three servers had created a new tablet when its table was truncated. The second returned,
and the third lost its disk. The table stayed unavailable.

**Cause.** The masters asked the tablet to resolve its transactions first, and counted on the lost disk for a majority.
The second server never gets a replica of a dropped tablet.

**Fix.** Such a tablet is dropped at once if a live majority of its voters has never had a term, and has too few
replicas to start one. The fence still needs a majority. The second reader left two leads, neither reproduced. If the
second server failed to create its replica, the wait remains. If the only report is stale and the third server has just
stopped, the tablet is recorded as undrained although it ran.

**Cost.** None.

**Test.** `a_truncation_drops_tablets_that_only_one_server_has_created` in `tests/master/recovery_test.cc`.
