# A partition's history escaped row security

**Found by:** the second independent check of clients.

**Symptom:** After `DISABLE` or `NO FORCE ROW LEVEL SECURITY`, a historical read of a partition returned deleted rows that a policy had always hidden.

**Cause:** Without forced row security, a partition's table is accessed as its owner, so only the owner's history was checked.

**Fix:** The check of the partition itself covers its table's row security, for the role that reads it.

**Cost:** None.

**Test:** `test_a_partition_reveals_no_row_that_its_table_hid`.
