# Failed disks gave `DISK_FULL` for a new table

**Found by** the review of the fixes to recoveries, in simulator seed 7510282 at 15d2a4b6.

**Symptom.** While most servers' listed disks hung, DDL failed at once with "too few tablet servers have disk space". No disk was full.

**Cause.** A failed or suspended disk reports no free space, so its server counted as full.

**Fix.** If the recovery of those disks would suffice, the masters answer `UNAVAILABLE` and name that cause. Clients retry it until their timeout.

**Cost.** Such DDL waits instead of failing at once.

**Test.** `a_new_table_waits_for_failed_disks` in `tests/scenario/client/several_disks_test.cc`.
