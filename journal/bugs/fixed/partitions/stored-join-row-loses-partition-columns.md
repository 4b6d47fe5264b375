# The whole row of a stored join loses a partition's columns

**Found by** the independent check of the clients.

**Symptom.** A view with `to_jsonb(j)` of a join lost every column after a dropped or converted one.

**Cause.** [The fix for stored joins](drop-column-breaks-views-of-partition.md) removed those columns, and a whole row depends on none.

**Fix.** That of [the stored `MERGE`](stored-merge-writes-other-column-of-partition.md).

**Test.** `test_whole_row_of_a_stored_join_keeps_the_later_columns` in `tests/sql/ddl/test_partition_columns.py`.
