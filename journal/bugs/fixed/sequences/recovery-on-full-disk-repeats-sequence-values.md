# A recovery on a full disk repeated sequence values

**Found by.** The independent check of the core.

**How it showed.** The survivor's disk was full during `--recover-incarnation`. A new master joined and led, and `nextval` repeated values.

**Cause.** The full disk refused the entry that records the recovery, but not the changes of the membership.

**Fix.** That entry, and the one that skips lost versions, may use the WAL reserve. No master joins before the recovery is recorded.

**Cost.** None.

**Test.** `a_recovery_on_a_full_disk_fences_the_sequences` in `tests/scenario/master/interrupted_recovery_test.cc`.
