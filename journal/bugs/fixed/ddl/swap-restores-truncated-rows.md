# A swap brought back truncated rows

**Found by:** the review of the fixes to DDL.

**Symptom:** Between the copy and the first DDL of a swap, another gateway truncated the table or dropped a range. The swap
committed with the removed rows.

**Cause:** [The check for later writes](../sql-writes/table-rebuild-loses-concurrent-writes.md) asked only the new tablets, which had
none.

**Fix:** The time of the read must also not precede the table's earliest snapshot.

**Test:** `test_swap_does_not_bring_back_removed_rows` in `tests/sql/ddl/test_ddl_isolation.py`.
