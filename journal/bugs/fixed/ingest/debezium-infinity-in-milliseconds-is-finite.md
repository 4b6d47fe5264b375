# Debezium's infinite `timestamp(3)` became a finite time

**Found by** the independent check of ingest.

**Symptom.** 9223372036825200 was stored as a time in the year 294247, and its negative twin was a dead letter.

**Cause.** Debezium's source code builds its infinite instant from the driver's constant as microseconds, so a column in milliseconds gets a thousandth of it.

**Fix.** Both values are infinite in that unit.

**Cost.** That one finite millisecond cannot be ingested.

**Test.** The cases of `timestamp(3)` in `tests/process/ingest/kafka/test_column_types.py`.
