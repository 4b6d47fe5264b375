# Kafka ingest stored a former enum value while the masters were down

**Found by** the independent check of clients and connectors.

**Symptom.** A label that had been renamed and added again was stored as the renamed value.

**Cause.** Without the masters, the writer keeps its last definition. The tablets reject a reused name of a column, but not a reused label.

**Fix.** From cluster version 6, the tablets reject earlier definitions once a label denotes another value, and the client does not resend rows that it has converted with one. Refreshing while idle would miss a rename just before the outage. A first fix made every table with an enum column wait for the masters, although 0.5.0 continues.

**Cost.** The stream waits for the masters after such a reuse. A [rename without a reuse](kafka-accepts-former-enum-label-without-masters.md) has the same effect.

**Test.** `test_enum_label_is_not_resolved_without_the_masters` and `test_table_with_an_enum_takes_messages_without_the_masters` in `tests/process/ingest/kafka/test_stream_identity.py`, and `tests/compatibility/test_enum_labels_before_finalization.py` for cluster version 5.
