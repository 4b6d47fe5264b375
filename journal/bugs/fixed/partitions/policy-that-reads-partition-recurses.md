# A policy that read a partition of its table recursed

**Found by:** the independent review of the fixes for partitions.

**Symptom:** Under `FORCE ROW LEVEL SECURITY`, every read of the table gave 54001. 0.5.0 and PostgreSQL answer.

**Cause:** The read of the partition got the table's forced policies, which read the partition again.

**Fix:** Within a policy of its own table, a partition has no policies.

**Cost:** None.

**Test:** `test_a_policy_reads_a_partition_of_its_own_table`.
