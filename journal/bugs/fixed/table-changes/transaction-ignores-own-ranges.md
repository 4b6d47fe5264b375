# A transaction did not know its own ranges

**Found by:** the independent check of reports and long queries.

**Symptom:** After `TRUNCATE`, a row outside every range failed only at the commit, where no handler could skip it.
`list_range_partitions` ignored the transaction's changes, and an overlap also failed only at the commit.

**Cause:** Only the masters applied the pending changes of ranges.

**Fix:** `PendingDdl::list_ranges` applies them to the stored ranges, for writes, for the list and for a new range.

**Cost:** A transaction that creates a table has to add a range before it writes rows of that range, as in PostgreSQL.

**Test:** `tests/sql/ddl/test_pending_ranges.py`.
