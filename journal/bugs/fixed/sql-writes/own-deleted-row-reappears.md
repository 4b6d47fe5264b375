# A transaction saw a row that it had deleted

**Found by:** The independent check of commits.

**Symptom:** After `DELETE ... WHERE status = 'idle'`, another session changed the status and changed it back. A count
in between included the row, and committed.

**Cause:** Each read evaluated the condition again, and accepted an outcome that the commit forbids.

**Fix:** A deletion that the commit requires always applies to the transaction's view. A query that would miss a
conditional update in the same way fails with 40001 at once.

**Test:** `test_query_never_misses_a_conditional_write_of_its_transaction` in `tests/sql/transaction/test_written_row_locks.py`.
