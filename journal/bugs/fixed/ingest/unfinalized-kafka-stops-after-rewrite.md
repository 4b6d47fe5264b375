# Before finalization, Kafka ingest stops after a rewrite

**Found by** the independent check of the operator's tools. It was a regression of the check for restored tables.

**Symptom.** At cluster version 5, a change of a column's type ended the process. Its message advised a replay of the topic, which would have applied every message again.

**Cause.** The process kept the table's ID with its positions in memory, but the history that links a rewritten table to that ID needs version 6.

**Fix.** It keeps the ID only when it also stores it.

**Cost.** Until the finalization, a running process does not notice a table that was created again, as in 0.5.0.

**Test.** `test_ingest_follows_a_rewrite` in `tests/compatibility/test_stored_positions.py`.
