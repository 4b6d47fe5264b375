# Adding a range failed a running backup

**Found by.** The independent check of the operator's tools.

**Symptom.** `SNAPSHOT_NOT_CONFIRMED` for the new tablets.

**Cause.** A scan skipped a tablet only if its creation timestamp was above the snapshot. That is the master's time, which lags.

**Fix.** A snapshot records each table's greatest tablet ID at its confirmed version. IDs ascend, so every greater one was added later, and
is skipped.

**Test.** `an_earlier_snapshot_omits_it` in `tests/scenario/client/added_range_test.cc`.
