# A native handle keeps using a table or column that a rename has retired

**Found by** the independent check of DDL and migrations, as a lead.

**Symptom.** After a swap by `RENAME`, an open handle's writes were acknowledged and went to the retired table or column. Its scans and consumers read that one.

**Cause.** A handle refers to IDs, and tablets accept the writes of older versions.

**Fix.** When a name is reused, the masters make the tablets of its former owner reject older writes, also if an earlier transaction has renamed that. The client fetches the table,
and rejects a request whose table or column has lost its name. Reads of earlier snapshots continue. Until cluster version 6, [another change](handle-writes-retired-table-before-finalization.md) forces that fetch on writers.

Rejecting every handle after a rename was simpler, but fails writers that work today. Following the name would need the new table's columns and retry records.
Asking the masters before each write of a renamed handle would make writes depend on them.

**Cost.** DDL that reuses a name waits for the former owner's tablets, and their writers need the masters once.

**Test.** `tests/sql/ddl/test_outdated_handles.py`.
