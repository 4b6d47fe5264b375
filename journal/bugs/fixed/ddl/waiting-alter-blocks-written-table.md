# A waiting ALTER TABLE blocked another table

**Found by.** The independent check of the late fixes to DDL.

**How it showed.** While a range drop of `t` waited for a dead server, a transaction that altered `t` and inserted into
`audit` blocked reads of `audit` for 30 s.

**Cause.** The masters [delay that decision](../table-changes/range-drop-blocks-new-clients.md), and the gateway waited before its
prepares only for an added range. No release has it.

**Fix.** It waits there for every changed table that the transaction does not drop.

**Cost.** One call to the masters per changed table.

**Test.** `test_a_waiting_change_does_not_block_the_tables_that_it_writes` in
`tests/sql/ddl/test_range_changes_during_outage.py`.
