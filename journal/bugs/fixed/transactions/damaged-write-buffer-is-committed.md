# A commit stored a damaged write buffer

**Found by.** The independent check of the core.

**Symptom.** After one bit of the gateway's temporary file had changed, `COMMIT` stored a value that no client wrote.

**Cause.** Batches beyond 64 MiB were spilled without a checksum.

**Fix.** Each spilled batch ends with its hash, and a mismatch gives XX001. The indexes of a large transaction are in mapped files, which have none: they are memory to the gateway, like swap.

**Cost.** One hash per write and read of a spilled batch.

**Test.** `tests/sql/transaction/test_damaged_write_buffer.py`.
