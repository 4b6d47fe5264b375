# One Kafka tombstone let late copies restore every deleted row

**Found by** the independent check of [the fix for replayed tombstones](replayed-json-tombstone-loses-row.md), which caused it.

**Symptom.** In the JSON format with a version column, one tombstone of any key let each later write of the partition replace a tombstone of its own version. That included rows which SQL or a deletion with a version had removed.

**Cause.** Every producer was taken for Debezium, and the partition keeps that trait.

**Fix.** Only a tombstone whose key is a JSON object counts, because Kafka Connect's `JsonConverter` writes Debezium's keys so, with and without a schema.

| Rule | Debezium's replay | Late copies of other producers |
|---|---|---|
| No tombstone counts, as in 0.5.0 | Loses a row | Are skipped |
| Every tombstone counts | Is right | Restore rows |
| A key with a schema counts | Loses a row with `schemas.enable=false` | Are skipped |
| A key that is an object counts (chosen) | Is right | Are skipped with text keys |

A lost row is worse than a restored one, so a key that either producer could have written counts. A text key gets the documented rules of version columns.

**Cost.** A replay with text keys loses a row, as in 0.5.0. [Both remaining cases](late-copy-restores-deleted-row.md) are open.

**Test.** `test_tombstone_with_a_text_key_lets_no_late_copy_restore_a_row` in `tests/process/ingest/kafka/test_json_messages.py`.
