# A repeated deletion loses a row whose last update has an unavailable value

**Found by** the independent review of the fixes for ingest.

**Symptom.** Debezium repeats a deletion without a version, the key's creation, and an update with `__debezium_unavailable_value`. The row stays deleted, and the update becomes a dead letter.

**Cause.** The repeated deletion leaves a tombstone at the update's version. The creation has a lower one and is skipped, and the update lacks a value to insert.

**Not attempted.** The creation could replace a tombstone that a deletion without a version has left, which needs a mark on the tombstone.

**Workaround.** `REPLICA IDENTITY FULL` on the source gives each deletion its version.

**Test.** `tests/known_bugs/test_repeated_deletion_loses_row.py`.
