# A resend was unknown while the servers with its archive restarted

**Found by.** The simulator, in seed 816000270 at 3b9978b4.

**Symptom.** A resend after a truncation failed with `OUTCOME_UNKNOWN`. Both servers with the removed tablet's records had been down for under 2 s.

**Cause.** The masters [omit a server that has left](resend-waits-for-decommissioned-archive.md). That takes only the liveness timeout if it is being decommissioned, or if the grace period of repairs is short.

**Fix.** If no other server has the archive, the masters list those that have been silent for less than the retry window of 2 minutes.

**Test.** `a_resend_waits_for_the_only_archive_while_its_leaving_server_restarts` in `tests/scenario/client/producer_test.cc`.
