# `EXPLAIN` reveals another partition

**Found by** the independent check of privileges.

**Symptom.** Estimates showed which values are frequent there.

**Cause.** A partition is [a view](../../../design/partition-of.md). The statistics are the table's.

**Fix.** A role that may not read the whole table gets none of columns or index expressions. That can cost it a good plan.

**Test.** `test_estimates_reveal_no_value_of_another_partition` in `tests/sql/ddl/test_partitions_as_tables.py`.
