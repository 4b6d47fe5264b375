# Prepared work waits for an unavailable participant

**Found by.** A reading of the manual of 0.3.0, which states it as an exception to the recovery of transactions.

**How it showed.** One server of two, with sole replicas, was paused, and a gateway was killed 0.2 s into a commit that wrote to both. A table on
the healthy server then timed out every read.

**Cause.** The coordinator sends the commit to all participants at once. The unavailable one may therefore have it, and have shown its rows, or it
may have voted no. The others see the same messages in both cases, so either decision could split the transaction.

**Fix.** **Open**. Any protocol has a group that logs the decision first, and blocks when that group and the coordinator are lost. Logging it
at the home first would narrow the wait to the loss of the home, for one more round trip in each commit. That was not built: it changes the recovery of
every transaction, also of those in stored logs, and a mistake there would split one in order to shorten an outage.

**Test.** `prepared_work_waits_for_a_lost_participant` in `tests/scenario/client/known_bugs_test.cc`. It has three servers, since the pause of one of two also stops the timestamp tablet.
