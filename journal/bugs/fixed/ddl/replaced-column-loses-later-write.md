# A replaced column or partition loses a later write

**Found by** the independent check of the core.

**Symptom.** A block dropped a column and gave its name to another, or dropped a partition or table whose writers then reached another table, as through `search_path`.
A write that was acknowledged before the `COMMIT` was deleted. PostgreSQL makes it wait, and keeps it.

**Cause.** A drop was checked only if an analysis of names found a successor, and that of a column never.

**Fix.** Every drop of a table, range or column in a block is checked from its statement on. That was [rejected before](swap-and-drop-deletes-later-write.md), because it would have failed beside writers and without the tablets.
Now [the writers wait](swap-by-renames-strands-write.md), and the analysis of names decides only if the tablets did not answer the reservation.
The waiting writer then failed with 40001 or 23514, because it met the new tablets before its gateway had the DDL. An autocommit write now looks for such DDL, and is planned again.

**Cost.** A drop in a block commits with the tablets' votes, and gives 40001 if the block is idle for 3 s beside writers. The rename of a column in a block pauses writers [until the commit](renamed-column-migration-always-fails.md).
`test_swap_excludes_writers_from_its_first_rename` expected a plain drop to commit after a write, and now expects 40001.

**Test.** `test_migration_fails_only_after_concurrent_write` and `test_waiting_write_reaches_the_replacement` in `tests/sql/ddl`.
