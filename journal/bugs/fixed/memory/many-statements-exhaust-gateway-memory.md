# Many small statements exhausted the gateway's memory

**Found by:** The independent stress test.

**Symptom:** A transaction of 5 million one-row upserts took 1,901 MiB.

**Cause:** Rows spilled, but each statement kept a chunk with its `WriteSpec` on the heap.

**Fix:** The spec spills with the rows, and a chunk has 56 bytes. The arrays and maps that grow with the number of
statements are mapped from files above 16 MiB. Merging chunks was rejected, because alternating tables or savepoints
defeat it.
A later fix added a timestamp, which made it 72 bytes and raised the peak from 728 to 853 MiB. The flags are now bit fields, and a
`static_assert` keeps the size.

**Cost:** Disk space in the gateway's directory.

**Test:** `test_statements_of_a_transaction_spill_to_files` in `tests/sql/transaction/test_write_buffer.py`.
