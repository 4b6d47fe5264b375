# Dead letters went to a renamed table

**Found by** the independent check of ingest.

**Symptom.** After `nyala_ingest_dead_letters` was renamed, a running process created no new one.

**Cause.** It kept its first handle.

**Fix.** Each batch with dead letters opens the table by name.

**Cost.** One call to the masters for such a batch.

**Test.** `test_renamed_dead_letter_table_is_created_again` in `tests/process/ingest/kafka/test_stream_identity.py`.
