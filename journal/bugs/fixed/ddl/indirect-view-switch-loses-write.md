# A view that was switched indirectly lost a write

**Found by** the independent check of the core.

**Symptom.** A block dropped a view with `DROP SCHEMA ... CASCADE` or `DROP OWNED` and created it over another table, or pointed its column to another column. Another gateway's later `INSERT` was acknowledged, and then dropped with the old table or column.

**Cause.** Only the views that a statement named got a [writer lock](swap-by-renames-strands-write.md), and the commit compared only their tables.

**Fix.** PostgreSQL's hook for dropped objects lists the views, whatever drops them. The rename of a view's column, which had the same mistake, locks it too. A view also counts as switched if the name of one of its columns leads to another column of its table.
The order of its columns does not count, so that a view can be created again with a new column beside writers.

**Cost.** A cascaded drop in a block pauses the direct writers until the next DDL statement, as `DROP VIEW` does. If a later statement switches the view, as after `CREATE SCHEMA`, a write in between fails the commit with 40001.

**Test.** `test_indirect_switch_of_a_view_fails_after_a_write` in `tests/sql/ddl/test_writer_locks.py`.
