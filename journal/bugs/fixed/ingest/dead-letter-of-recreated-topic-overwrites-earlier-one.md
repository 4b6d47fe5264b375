# A dead letter of a recreated topic overwrote an earlier one

**Found by** the independent check of ingest.

**Symptom.** The earlier message was lost.

**Cause.** Both had one key.

**Fix.** A different message gets a suffix on its topic's name. A new key column would have needed a rewrite of existing tables.

**Cost.** One read for each batch with dead letters.

**Test.** `test_dead_letters_of_recreated_topic_are_kept_once` in `tests/process/ingest/kafka/test_stream_identity.py`.
