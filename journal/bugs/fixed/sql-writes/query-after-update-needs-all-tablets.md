# A query after an UPDATE needed every tablet of the updated table

**Found by:** The independent check of the fixes. One of them caused it.

**Symptom:** With one unrelated tablet unavailable, a query of another table failed. An INSERT into a temporary table
waited 10 s.

**Cause:** The query's snapshot covered whole updated tables, and that of a write to a temporary table covered all
tables.

**Fix:** It covers one written key of each tablet. A write to a temporary table needs all tables only if the table has a CHECK, a
generated column, a trigger or partitions.

**Cost:** None.

**Test:** `tests/sql/gateway/test_unrelated_tablets.py`. The wait has no test, which would have to assert a duration.
