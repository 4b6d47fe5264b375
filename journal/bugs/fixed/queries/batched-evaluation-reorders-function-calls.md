# Batches reordered the calls of volatile functions

**Found by:** The independent check of commits.

**Symptom:** `UPDATE orders SET remaining = take_item(item) WHERE is_in_stock(item)` took 10 items from a stock of 3.
`RETURNING currval(...)` gave the last value for all rows.

**Cause:** Up to 4,096 source rows were produced before the first was evaluated.

**Fix:** The planner sets `can_queue_rows` only if the source calls no volatile function that can run statements, and
not both the source and the row's expressions are volatile.

**Cost:** The other compare-and-set statements read each row by itself.
`default-volatility-reads-row-by-row.md` narrows that.

**Test:** `test_functions_run_row_by_row` in `tests/sql/write/test_write_functions.py`.
