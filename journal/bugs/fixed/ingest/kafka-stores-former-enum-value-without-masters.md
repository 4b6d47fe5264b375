# Kafka ingest stored a former enum value while the masters were down

**Found by** the independent check of clients and connectors.

**Symptom.** A label that had been renamed and added again was stored as the renamed value.

**Cause.** Without the masters, the writer keeps its last definition. The tablets reject a reused name of a column, but not a reused label.

**Fix.** A table with an enum column waits for the masters. Refreshing while idle would miss a rename just before the outage.

**Cost.** Such a stream pauses while they are down.

**Test.** `test_enum_label_is_not_resolved_without_the_masters` in `tests/process/ingest/kafka/test_stream_identity.py`.
