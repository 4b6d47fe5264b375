# A rotation in one request left a later write in the retired table

**Found by** the independent check of the core.

**Symptom.** A procedure renamed a table or switched a view, and then recorded a total from another table. A transaction of another gateway wrote both afterwards. Its row was in the retired table, but not in the total.

**Cause.** A request that commits by itself took no [writer lock](swap-by-renames-strands-write.md), since any write may count as an earlier one. That is false once the request has read a table. Only removals had a rule for later reads.

**Fix.** Such a lock is now deferred. The next scan of any table reserves its tablets, and that scan's snapshot becomes its time. Scans that DDL runs for itself, and those at a chosen timestamp, do not count.

**Cost.** Writers wait from that scan until the commit, as they do in a block.

**Test.** `test_write_that_a_rotation_has_not_read_reaches_the_new_table` in `tests/sql/ddl/test_writer_locks.py`.
