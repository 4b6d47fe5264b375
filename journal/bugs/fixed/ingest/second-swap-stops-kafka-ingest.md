# The second swap with a rewritten copy stopped Kafka ingest

**Found by** the independent check of clients and connectors.

**Symptom.** The command exited with "was restored or created again", although the table had every message.

**Cause.** A table that is created under a used name counts as recreated until it is renamed. `ADD PRIMARY KEY` had given it another ID, so the rename did not clear that.

**Fix.** A table keeps one record through its rewrites, and only a rename gives it a predecessor. Clearing the mark for all its IDs was not enough: the earlier holder of the staging name still counted as the predecessor, in place of the replaced table.

**Cost.** None.

**Test.** `test_position_follows_repeated_swaps_with_a_rewritten_copy` and the two tests after it in `tests/process/ingest/kafka/test_stream_identity.py`.
