# An uncommitted member of a partition read deleted rows

**Found by:** the review of [the fix for functions](policy-function-reads-other-state.md).

**Symptom:** That leak remained if the function read a partition of the membership table.

**Cause and fix:** Only a table that requires `SELECT` counted as read, and a partition's table requires nothing. Now only the target of a plain insert does not.

**Cost:** None.

**Test:** `test_a_function_reads_no_uncommitted_member_of_a_partition`.
