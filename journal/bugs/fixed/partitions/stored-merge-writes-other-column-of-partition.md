# A stored MERGE writes another column of a partition

**Found by** the independent check of the clients.

**Symptom.** After `DROP COLUMN`, a `BEGIN ATOMIC` routine with `MERGE INTO` a partition wrote the next column. If that had text, the backend crashed.

**Cause.** A partition is [a view](../../../design/partition-of.md), whose later columns were renumbered. PostgreSQL records no dependency for the target columns of `MERGE`.

**Wrong guess.** [An earlier fix](drop-column-breaks-views-of-partition.md) took stored joins for the only holders of column numbers without a dependency, and rewrote those. Values of the row type have them too, and cannot be rewritten.

**Fix.** A column keeps its number. A dropped one leaves a gap, as in a table, and a converted one changes in place. `CREATE OR REPLACE VIEW` rejects gaps, so the gateway stores the view's query itself. The rewriting of joins is deleted.

**Cost.** A dump shows a `NULL` for each gap in the partition's query, which a restore ignores. Until 0.7.0, a view of a later column blocked the statement, because a gateway of 0.5.0 would have dropped it in its replay.

**Test.** `test_stored_merge_writes_its_own_column` in `tests/sql/ddl/test_partition_columns.py`.
