# A resend applied again after TRUNCATE

**Found by.** The independent check of earlier leads.

**Symptom.** The removed rows returned. The same followed dropping a range and adding it again.

**Cause.** The retry records were deleted with the tablets.

**Fix.** Before a closed tablet is deleted, it passes each producer's highest sequence to the masters. The routes mark the tablets that
overlap a removed range. For those a producer asks the masters once, and its sequences up to that bound only read the tablet's records, or
are `UNKNOWN`. The proposal was a hidden table for the bindings, which status, backup and placement would all have had to know. Passing on
the bindings instead of the rows' records was rejected: a daily drop of the oldest range would have made ordinary resends unknown.

**Not covered.** A tablet that is deleted without a majority passes on nothing.

**Cost.** A catalog entry per replica of such a tablet, and about 30 bytes per producer for 90 days. A new producer session of such a table
needs the masters once. In a table with ranges, a submission that a truncation cuts in two can be `UNKNOWN`. Reloading a truncated table
needs new sequence numbers or a new client ID.

**Test.** Three tests in `tests/client/producer_test.cc`. The simulator had no producer in seeds with a truncation. With one, 6 of 1,200
seeds failed before the fix.
