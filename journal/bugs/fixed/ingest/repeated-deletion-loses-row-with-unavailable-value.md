# A repeated deletion lost a row whose last update has an unavailable value

**Found by** the independent review of the fixes for ingest.

**Symptom.** Debezium repeated a deletion without a version, the key's creation, and an update with `__debezium_unavailable_value`. The row stayed deleted, and the update became a dead letter.

**Cause.** The repeated deletion leaves a tombstone at the update's version. The creation has a lower one and is skipped, and the update lacked a value to insert.

**Fix.** After a rejected commit, the writer takes such an update's unavailable values from the key's earlier messages: first in the batch, then backwards through the partition
with a second consumer (`unavailable_values.h`). The search ends at a complete row, or without a result at a deletion. It runs only for a key that has a deletion in the batch, or a tombstone of at least the update's version.

| Rejected | Reason |
|---|---|
| Letting a creation replace any tombstone of a deletion without a version | A late creation from another partition would restore a deleted row for good |
| Reviving the values that the tombstone still holds | They are those of the earlier row if the source's versions start again, and a restored tombstone has none |
| Keeping the skipped messages in memory | A restart loses them |

**Cost.** A rejected batch with unavailable values also reads tombstones. A search reads the partition back to the key's last complete row. The update stays a dead letter if Kafka has removed that.

**Test.** `test_replay_restores_unavailable_values` and `test_unavailable_values_equal_the_source_after_random_replays` in `tests/process/ingest/kafka/test_debezium_deletions.py`.
