# A handle of another cluster changed an unrelated table

**Found by:** The independent check of clients and connectors.

**Symptom:** A transaction that was given a table of another cluster deleted the rows of its own cluster's table with
the same ID.

**Cause:** A client identified a handle by its table ID alone.

**Fix:** A handle and its encoded form carry the cluster's ID. Writes, transactions, scans, scan parts, snapshots and
leases refuse one of another cluster. Comparing Python's client objects would have refused valid handles of a second
connection, and missed scan parts and C++.

**Cost:** A client that has not yet reached a server is pinned to the cluster of its first handle.

**Test:** `test_a_table_of_another_cluster_is_rejected` in `tests/process/python/test_foreign_tables.py`.
