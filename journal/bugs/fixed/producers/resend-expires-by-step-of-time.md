# A step of cluster time made a producer's resend unknown

**Found by.** The simulator, in seed 82013819.

**Symptom.** A restarted producer was resending a finished sequence when all machines lost power. They started with clocks 10 days ahead.
The retry got `OUTCOME_UNKNOWN` five seconds after its first attempt.

**Cause.** A tablet attributes a finished sequence to an earlier submission only within the retry window, because an older attempt may have
applied the rows itself and lost its result since. That test counted the step as elapsed time, although the records do not.

**Fix.** It excludes skipped time, as the test for unapplied writes did. That alone would have been wrong for a producer with over 256
unfinished writes, whose results a step discarded. Those now exclude skipped time too.

**Cost.** None.

**Test.** `answers_a_resend_whose_retry_follows_skipped_time` in `src/tablet/deduplication/retry_records_test.cc`. The seed passed with the first change
alone. Seed 73037897 once refused a leased snapshot. It does not replay on 0.3.0 or 4fd9896, so it has no directed test.
