# Kafka ingest rounded a number for a `numeric` that is stored as text

**Found by** the independent check of clients and connectors.

**Symptom.** 1.005 became 1.01 in a `numeric(50, 2)` or a `numeric(6, 2)[]`. For a `numeric(10, 2)`, the message was a dead letter.

**Cause.** Only import checked the scale before the canonical text was made.

**Fix.** Both call `check_numeric_scale`.

**Cost.** Such a value is parsed twice.

**Test.** `test_number_that_a_numeric_would_round_is_a_dead_letter` in `tests/process/ingest/kafka/test_json_messages.py`.
