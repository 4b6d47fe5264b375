# A resend applied twice if a heartbeat preceded the record of the masters' recovery

**Found by.** One failure of `test_a_resend_has_no_effect_after_a_missed_range_and_its_drop` on a loaded machine. Release 0.6.0 has the same code.

**Symptom.** The survivor of the masters had missed the creation and the drop of a range. After the range was added again, a producer's resend applied instead of having an unknown outcome.

**Cause.** The survivor polls every 5 ms for its own election, and then logs the recovery, which marks the tables that may have lost changes. A heartbeat with a later catalog version logs that those changes are given up,
which marks the gaps of the marked tables. In the log, that heartbeat came 2 ms after the election, so its entry was first and marked nothing. It also raised the version, so no later heartbeat repeated it.

**Fix.** A later catalog version is ignored until the recovery is recorded.

**Test.** `a_missed_range_loses_its_records_whenever_the_first_heartbeat_arrives` in `tests/scenario/master/recovered_catalog_test.cc`.
