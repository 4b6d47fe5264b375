# With the guide's settings, Debezium's NULL arrived as the column's default

**Found by** reading the sources of Kafka Connect and Debezium. It was not run, because no test has a connector.

**Cause.** Debezium puts a column's default into the field's schema. `JsonConverter` and `ExtractNewRecordState` replace a null by it unless `replace.null.with.default` is false. The guide named no setting.

**Fix.** The guide prescribes the settings. The process reports each column whose field is optional and has a default.

The schema is the same with either setting, and a replaced null equals a true default. So rejecting such a stream would stop correct connectors too, and nothing shows the risk in messages without a schema.

**Test.** `test_optional_field_with_a_default_is_reported` in `tests/process/ingest/kafka/test_debezium_events.py`.
