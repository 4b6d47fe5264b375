# `TRUNCATE` after replica moves never ended

**Found by:** the independent check of recorded histories.

**Symptom:** Within a minute of a multi-row `INSERT`, all replicas of a table moved, and it was truncated. The table stayed
unavailable, also after a restart.

**Cause:** A removed tablet confirms its recent commits with the other participants before it is deleted. It had their old
addresses, and the masters give no routes for removed tablets.

**Fix:** After a failure, the recovery asks the masters for the replicas by tablet ID, which works for removed tablets too.

**Test:** `a_truncation_finishes_after_all_replicas_have_moved` in `tests/scenario/master/ddl_enforcement_test.cc`.
