# A key without a schema deleted another row

**Found by** the independent check of ingest, as a lead.

**Symptom.** If only the values had a schema, a tombstone's decimal or time was read with the table's scale and unit.

**Cause.** Each key was decoded by itself.

**Fix.** The position keeps the scales and units of the key columns in the last value's schema. A batch in which they change is decoded again on one thread.

**Cost.** None. Before a partition's first value, the table's types still apply.

**Test.** `test_key_without_a_schema_has_the_encoding_of_the_values` in `tests/process/ingest/kafka/test_debezium_deletions.py`.
