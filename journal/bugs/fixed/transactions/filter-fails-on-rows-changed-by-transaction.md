# A filter failed on rows that the transaction had replaced

**Found by.** The independent check of queries.

**How it showed.** After `DELETE ... WHERE quantity = 0`, `total / quantity > 5` raised 22012 in the same transaction.

**Cause.** The servers evaluate the filter on the stored versions, and their error counted as PostgreSQL's own.

**Fix.** With pending writes, any filter that can fail is speculative, so an error leads to a fallback. Never sending
such filters would have slowed the scans that do not fail.

**Cost.** Such a scan buffers its result, and falls back above 64 MB.

**Test.** `tests/sql/read/test_query_structure.py`.
