# Expired messages were skipped in a partition without a position

**Found by** the independent check of ingest.

**Symptom.** A partition that was empty at the last run silently lost its expired messages.

**Cause.** No offset was stored before the first message.

**Fix.** The first claim stores the earliest offset. A partition that was added since the last start gets offset 0. The partition count is in the `source_state` of its own row: in `source_offset`, it falsified the sum of the offsets.

**Cost.** None.

**Test.** `test_expiry_in_partition_without_messages_is_detected` in `tests/process/ingest/kafka/test_stream_identity.py`.
