# A pushed join lost stored rows after a write

**Found by:** The independent check of the clients and connectors.

**Symptom:** After any write to a table, an aggregate over its join counted 10,001 of 30,000 rows.

**Cause:** `PendingScan` sent a filter on the copies of a row in a scan without copies.

**Fix:** Such a filter is evaluated only in the gateway.

**Cost:** The query receives all rows of the table.

**Test:** `test_join_after_a_write_finds_all_stored_rows` in `tests/sql/transaction/test_write_buffer.py`.
