# A table stayed unreadable after recovered masters had missed the truncation of a partition

**Found by.** The review of [the adoption of rewrites](master-recovery-deletes-rewritten-table.md).

**Symptom.** Every server ran, the new tablets were kept, and `nyala recover` listed nothing.

**Cause.** Tablets were adopted only for all ranges of a table at once.

**Fix.** Tablets of the same table are adopted per range. Those of a rewrite still need all ranges.

**Cost.** None.

**Test.** `test_a_missed_truncation_of_a_partition_is_adopted` in `tests/process/cluster/test_recovered_catalog.py`.
