# A damaged temporary file would have been applied

**Found by** the independent check of the core, by reading.

**Symptom.** None was seen. A transaction above 32 MiB passes through a file.

**Cause.** The file had no checksum.

**Fix.** Its CRC is checked when it is mapped, and again after its rows are staged. A mismatch starts a new session.

**Cost.** Three passes of CRC-32C over such a transaction.

**Test.** `src/ingest/postgres/message_spool_test.cc`.
