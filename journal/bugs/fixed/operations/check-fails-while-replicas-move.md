# `nyala check` failed while replicas moved

**Found by.** The independent check of the operator's tools.

**Symptom.** During a decommissioning the command exited with 1, although every tablet was fully replicated.

**Cause.** It asked the members of one listing, and retried a removed one until the timeout.

**Fix.** While checksums are missing, it lists the members again every second, and skips those that have left.

**Test.** `a_check_passes_while_replicas_move` in `tests/scenario/master/repair_test.cc`.
