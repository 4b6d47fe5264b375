# A DELETE by key removed a row that its snapshot lacked

**Found by:** The independent check of commits.

**Symptom:** `DELETE FROM orders WHERE id = $1 AND NOT EXISTS (SELECT FROM items ...)` deleted about 100 of 300 orders
that were committed together with their items.

**Cause:** `split_by_key` removed the target from the source query. The subquery used the statement's snapshot, and the
key applied at the commit.

**Fix:** The target stays in the source query if the statement names another Nyala table, or calls a function that can
run queries. The proposal to keep the shortcut only for constants, `VALUES` and `unnest` was narrower than needed: a
temporary table has no concurrent writer, so loads through one still scan nothing.

**Cost:** Such statements look up their keys first, which is one more round trip.

**Test:** `test_keyed_write_ignores_a_row_that_its_snapshot_lacks` in `tests/sql/transaction/test_written_row_locks.py`.
