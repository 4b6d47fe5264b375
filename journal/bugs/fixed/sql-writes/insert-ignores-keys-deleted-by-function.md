# INSERT skipped the keys that its function had deleted

**Found by:** The independent check of commits.

**Symptom:** `INSERT INTO t SELECT id + 1, value FROM take_rows() ON CONFLICT DO NOTHING RETURNING id` lost rows. Other
forms gave 23505, 21000 or 55P03.

**Cause:** A statement took all operations since its start for its own.

**Fix:** `StatementWrites` counts its own operations. If there are others, an insertion decides by the transaction's
current view of the row, as PostgreSQL does. The generated comparison then found that a blind upsert missed the 21000
for a row that its function had written.

**Test:** `test_insert_reuses_keys_that_its_function_deleted` in `tests/sql/write/test_write_functions.py`.
