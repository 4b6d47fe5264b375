# A stored MERGE writes a value of a column's former type

**Found by** the review of [the fix for a dropped column](../partitions/stored-merge-writes-other-column-of-partition.md).

**Symptom.** After `ALTER COLUMN TYPE`, the `MERGE` of a `BEGIN ATOMIC` routine stored the integer 2 as the `float8` 1e-323. For `text`, the backend crashed.

**Cause.** PostgreSQL records no dependency for the target columns of `MERGE`, and compares their types in the write node that Nyala replaces.

**Fix.** The write planner compares them, and gives PostgreSQL's 42804.

**Test.** `test_stored_merge_rejects_a_converted_column` in `tests/sql/ddl/test_partition_columns.py`.
