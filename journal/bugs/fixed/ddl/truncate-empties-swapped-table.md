# `TRUNCATE` emptied a table that had been swapped in

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** `BEGIN; TRUNCATE staging` overlapped with a load and swap on another gateway. Both committed, and `live` was
empty.

**Cause:** A request that only truncated or changed ranges had no `expected_position`, so it applied to the table ID that the
name once had.

**Fix:** It keeps the position, and the masters refuse it after an entry that changed the definition of one of its tables, or
that had both definitions and writes. The proposal was to refuse it after any entry. That would have made the maintenance of
unrelated tables on two gateways conflict, which works today.

**Test:** `test_removal_does_not_follow_a_swapped_table` in `tests/sql/ddl/test_ddl_isolation.py`, also for a range drop.
