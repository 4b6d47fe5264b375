# A late copy of a write restored the row that a Kafka tombstone had deleted

**Found by** the author of [the fix that caused it](replayed-json-tombstone-loses-row.md).

**Symptom.** With a version column, a partition had version 6 of a key, a tombstone, and version 6 again. The row existed afterwards.
In the JSON format, it needed an earlier tombstone whose key is a JSON object. That could be another key's, and the row could have been deleted with a version or by SQL.
With [other keys](one-tombstone-restores-all-deleted-rows.md), the opposite happened: after a tombstone, version 6, a tombstone and version 6, the key had no row.

**Cause.** The form of one key decided for a whole partition whether its writes replace every tombstone of their version.

**Fix.** From cluster version 7 on, [the tombstone records its origin, and the partition decides](../../../design/repeated-deletions.md).

**Test.** `tests/process/ingest/kafka/test_repeated_messages.py`, and the model test of the store.
