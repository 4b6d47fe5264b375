# The status ignored the masters' full disks

**Found by.** The independent check of operations.

**Symptom.** DDL failed with 53100, and `nyala status` listed no problem.

**Cause.** It checked only whether a master was live.

**Fix.** The masters' Raft frames already say that a disk is full, and the status now lists it.

**Test.** `lists_the_masters_whose_disks_are_full` in `tests/scenario/master/status_test.cc`.
