# A change scan failed because of a table that it did not read

**Found by:** the review of [that fix](removed-member-reads-new-rows.md), before its release.

**Symptom:** 72000 after the truncation of a table of another role's policy, and 42501 for the word "Execute" in a comment.

**Cause:** The list of a policy's tables is an upper bound, and errors were derived from it.

**Fix:** The list only decides about leases and the second pass. Each table is checked when a policy reads it.

**Cost:** None.

**Test:** `test_a_table_that_no_policy_of_the_role_reads_fails_no_scan`.
