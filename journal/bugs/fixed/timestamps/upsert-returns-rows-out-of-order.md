# An upsert returned its rows out of order

**Found by:** The independent check of the clients and connectors.

**Symptom:** `RETURNING id` gave 2, 3, 1, so a client that pairs rows by position got the wrong keys.

**Cause:** A row that could not be written blindly was queued, and later blind rows overtook it.

**Fix:** With `RETURNING`, such a row is evaluated at once.

**Cost:** A read for each such row.

**Test:** `test_upsert_returns_rows_in_the_order_of_its_values` in `tests/sql/write/test_write_planning.py`.
