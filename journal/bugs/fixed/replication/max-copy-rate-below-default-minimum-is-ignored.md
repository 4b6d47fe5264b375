# `--max-copy-rate` below 8 MiB was ignored

**Found by.** The independent check of storage.

**Symptom.** With a maximum of 1 MiB, copies ran at 8 MiB/s.

**Cause.** The maximum was raised to the minimum.

**Fix.** The minimum is lowered to the maximum.

**Test.** `a_maximum_below_the_minimum_applies` in `src/replication/copy/copy_throttle_test.cc`.
