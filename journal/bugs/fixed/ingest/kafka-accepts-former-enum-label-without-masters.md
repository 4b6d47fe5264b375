# Kafka ingest accepted a former enum label while the masters were down

**Found by** reading the fix of [reused labels](kafka-stores-former-enum-value-without-masters.md).

**Symptom.** After `RENAME VALUE`, a message with the former label was stored as the renamed value instead of becoming a dead letter.

**Cause.** The tablets rejected an earlier definition only after the reuse of a label. And after a rejection, the client resends the converted rows under the new definition.

**Fix.** From cluster version 6, the tablets reject earlier definitions after any rename of a label. A batch for a table with an enum column that was decoded without the masters is staged before its commit, and decoded again if that has replaced the definition. Failing the resend in the client would also fail native writes and imports that never use the label.

**Cost.** One more round trip for each such batch. After a rename, each client's next write needs the masters, as it does at version 5.

**Test.** `test_former_enum_label_is_a_dead_letter_without_the_masters` in `tests/process/ingest/kafka/test_stream_identity.py`.
