# A producer's own retry was reported as skipped

**Found by.** The simulator, with seed 477521.

**Symptom.** The responses to an applied write were lost, and time stepped by 12 days. The retry reported its rows as `kSkipped`, which
means that they changed nothing.

**Cause.** The next write dropped unfinished results by their age, in which the step counted.

**Fix.** A tablet keeps a client's last 256 unfinished results at any age. A retry outside the retry window that finds no result has an
unknown outcome.

**Test.** `keeps_unfinished_results_across_skipped_time` and the test after it in `src/tablet/deduplication/retry_records_test.cc`.
