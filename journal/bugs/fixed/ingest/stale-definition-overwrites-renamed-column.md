# A stale definition overwrote a renamed column

**Found by** the independent check of ingest.

**Symptom.** Without the masters, a message went to the former holder of a column's name.

**Cause.** A batch continued with the last definition after 5 s.

**Fix.** It waits for the masters.

**Cost.** Kafka ingest pauses while the masters are unavailable.

**Test.** `test_batch_waits_for_the_current_definition` in `tests/process/ingest/kafka/test_stream_identity.py`.
