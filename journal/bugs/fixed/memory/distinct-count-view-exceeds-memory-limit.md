# A view with many distinct counts exceeded the memory limit

**Found by** the independent check of storage.

**Symptom.** The fourth run of a query with 300 `count(DISTINCT ...)` over 1,000 rows took a server to 673 of 256 MiB.

**Cause.** Each aggregate could allocate the view's whole limit, and their total was checked after all had.

**Fix.** The total is checked after each aggregate: when it gets new groups, and when it gets rows. The aggregation of a scan had the
same mistake for distinct counts, extremes of strings and merged states, and has the same checks. The peak is now 72 MiB.

**Cost.** Two virtual calls per aggregate and batch.

**Test.** `test_many_distinct_counts` in `tests/process/cluster/test_read_memory.py`.
