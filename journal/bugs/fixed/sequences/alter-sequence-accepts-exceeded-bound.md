# `ALTER SEQUENCE` accepted a bound that the sequence had passed

**Symptom:** After `setval(100)`, `MAXVALUE 60` succeeded, and a sequence with `CYCLE` repeated values. After a single `nextval`, the
same bound exhausted the sequence, because its block ended at 1,000.

**Cause:** The gateway disables PostgreSQL's check, whose result would differ between gateways, and nothing replaced it.

**Fix:** A statement that narrows the bounds locks the counter, checks its last value, and logs a restart at that value. If its own gateway holds
the last block, the last value is exact. Otherwise it is the end of that block.

| Option, not built | Result |
|---|---|
| Compare with the masters' counter | Rejects `MAXVALUE 60` after one `nextval`, and another gateway can pass the bound before the commit |
| Return the rest of the block by compare-and-set | A delayed copy of that request could move the counter back over used values |

**Cost:** Such a statement took a median of 46 to 56 ms instead of 22 ms, on a loaded machine. It can get 22023 because of values that another gateway has only reserved.

**Test:** `tests/sql/ddl/test_sequence_bounds.py`.
