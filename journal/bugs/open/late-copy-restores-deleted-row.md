# A late copy of a write restores the row that a Kafka tombstone has deleted

**Found by** the author of [the fix that causes it](../fixed/ingest/replayed-json-tombstone-loses-row.md).

**Symptom.** With a version column, a partition has version 6 of a key, a tombstone, and version 6 again. The row exists afterwards. A lower version does not restore it.
In the JSON format, it needs an earlier tombstone whose key is a JSON object. That can be another key's, and the row can have been deleted with a version or by SQL.

With [other keys](../fixed/ingest/one-tombstone-restores-all-deleted-rows.md), the opposite happens, as in 0.5.0: after a tombstone, version 6, a tombstone and version 6, the key has no row.

**Cause.** A tombstone has no version, so the second write is taken for the end of a replay.

**No fix covers all cases.** Version 5, a tombstone, version 6, a tombstone and version 6 are both a replay of the two middle messages, which ends with a row, and two deletions with a late copy, which do not.
A key with only one tombstone could be told apart by reading the partition back to its start for each such write, unless Kafka has compacted it. That was not attempted.

**Workaround.** Delete with `"__deleted": true` and the version, and send no tombstone.

**Test.** `tests/known_bugs/test_late_copy_restores_deleted_row.py`.
