# A stale definition overwrote a renamed column

**Found by** the independent check of ingest.

**Symptom.** Without the masters, a message went to the former holder of a column's name.

**Cause.** A batch continued with the last definition after 5 s.

**Fix.** The tablets reject a definition in which a name was reused, and the batch then waits for the masters. Before cluster version 6, every batch does.

**Cost.** See [the outage of the first fix](kafka-ingest-stops-without-masters.md).

**Test.** `test_batch_waits_for_the_current_definition` in `tests/process/ingest/kafka/test_stream_identity.py`.
