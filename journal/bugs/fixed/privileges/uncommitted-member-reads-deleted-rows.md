# An uncommitted member read deleted rows

**Found by:** the review of [the fix for new members](new-member-reads-deleted-rows.md).

**Symptom:** A role joined a policy's membership table, and in the same transaction read rows that had been deleted before.

**Cause:** A scan at a chosen snapshot also shows the transaction's own writes, even in a policy's subquery.

**Fix:** The policies of a change scan ignore them. A plan does not tell a policy's scan from the query's own, so a historical query gives 72000 after a write of a table that its policies read,
or that a more privileged role's view joins.

**Cost:** Those errors. [Functions](policy-function-reads-other-state.md) needed a rule of their own.

**Test:** `test_an_uncommitted_member_reads_no_earlier_row`.
