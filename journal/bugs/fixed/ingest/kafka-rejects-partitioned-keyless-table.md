# Kafka ingest rejected every row of a table with ranges and no key

**Found by** the independent check of clients and connectors.

**Symptom.** Each message became a dead letter.

**Cause.** The decoder took the range column, which is a part of the hidden key, for a primary key, and upserted.

**Fix.** It tests for the hidden key, and no longer takes a missing range column from the message's key.

**Cost.** None.

**Test.** The last two tests of `tests/process/ingest/kafka/test_json_messages.py`.
