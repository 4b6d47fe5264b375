# A table swap with a drop deletes a later write

**Found by** the independent check of the fix that makes `TRUNCATE` exclude writers.

**Symptom.** `BEGIN; RENAME t TO retired; RENAME next TO t; DROP retired; COMMIT` deleted a row that another gateway had committed after the drop.
So did a drop whose name went to a view, or whose view had been switched to another table.

**Cause.** The commit checked a drop only if a table took the name that the dropped table had at its drop.

**Fix.** The commit asks what PostgreSQL's waiting writer would: whether the committed name of the table, or of a view that writes it, still denotes a relation.
If so, the table must be unchanged since its first rename, the first switch of such a view, or its drop. Checking every drop in a block was rejected: drivers open blocks by default, and a plain
drop must work beside writers and without the tablets. Its row is gone in PostgreSQL too.

**Cost.** Such a swap needs the old tablets, and fails with 40001 if the table is written meanwhile. In a block, a rename of a table and a change of an updatable view take a timestamp.
[A later fix](swap-by-renames-strands-write.md) makes the writers wait, and covers swaps without a drop.

**Test.** `test_removal_excludes_writers_from_the_switch_of_a_view`, `test_migration_fails_only_after_concurrent_write` and `test_swap_excludes_writers_from_its_first_rename` in `tests/sql/ddl/test_locks_between_gateways.py`.
