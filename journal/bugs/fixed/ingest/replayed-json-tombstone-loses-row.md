# A repeated Kafka tombstone lost a row in the JSON format

**Found by** the independent check of clients and connectors.

**Symptom.** With a version column, Debezium with `ExtractNewRecordState` repeated a tombstone and the key's next insert after its restart. The row stayed deleted, without a dead letter.

**Cause.** The repeated tombstone deletes the newer row and keeps its version. Only in the format `debezium` did a tombstone let later writes replace one of their own version.

**Fix.** It does in both formats. In the JSON format, that [needs an object as the message's key](one-tombstone-restores-all-deleted-rows.md), as Debezium writes it.

**Cost.** A copy of a key's last write that arrives alone after its tombstone now [restores the row](late-copy-restores-deleted-row.md). A lost row is worse, and a producer that resumes from a checkpoint repeats in order.

**Test.** `test_replayed_tombstone_and_upsert_keep_the_row` in `tests/process/ingest/kafka/test_json_messages.py`.
