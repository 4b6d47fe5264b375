# An UPDATE that read its row through a function lost updates

**Found by:** The independent check of commits.

**Symptom:** Of 400 concurrent `SET value = get_value(id) + 1`, about 185 were lost. Two sessions both passed `WHERE id
= 1 AND get_value(id) = 0`.

**Cause:** Only the columns that the statement named were checked, and a volatile condition on key columns left the
write blind.

**Fix:** Every scan reports its timestamp to the running writes. Once a function has read under a snapshot of its own,
each written row gets a version check from before its evaluation: the statement's snapshot if the function is in
`WHERE`, and otherwise the read of the row. The first attempt forgot that the second form was still planned as blind.

**Cost:** Such a statement conflicts with a write to any column of its rows.

**Test:** `test_function_that_reads_the_updated_row_loses_no_update` in `tests/sql/transaction/test_written_row_locks.py`.
