# An adopted rewrite lacked a missed range

**Found by.** `test_missed_partitions_lose_no_rows`, which failed in 2 of 8 runs on a loaded machine.

**Symptom.** The survivor had missed the addition of a partition and a rewrite. After the recovery, the table or its `recovered_N` lacked that partition's rows for good.

**Cause.** The masters adopted the rewrite once its open tablets covered the listed ranges, although the tablets of the missed range had no leader yet, or their server was down. A rewrite is never adopted in part, so that range could not follow.

**Fix.** A range-partitioned table adopts nothing while one of its tablets may still elect a leader, or may be on servers that have not described it.

**Cost.** None: the table [has no routes](table-serves-without-missed-range.md) during that time anyway.

**Test.** `a_rewrite_is_adopted_only_with_all_its_ranges` in `tests/scenario/master/unlisted_tablet_test.cc`.
