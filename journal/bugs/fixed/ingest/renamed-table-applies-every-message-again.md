# A renamed table got every message again

**Found by** the independent check of ingest.

**Symptom.** The command with the new name started at the earliest messages. A table that was swapped in took the positions of its predecessor.

**Cause.** The default group has the table's name.

**Fix.** A start whose positions do not name the table reads its former names from the DDL log, across rewrites. If the default group of one has positions, it fails and names the flag.

A first version recorded the group under the table's ID. A rewrite changes that ID, and release 0.5.0 has no such record. Continuing in the former group by itself was rejected, because a new table can take the former name.

**Cost.** The first start of a stream reads the DDL log.

**Test.** `test_renamed_table_needs_its_former_group` and `test_swapped_table_does_not_take_the_position_of_its_name` in `tests/process/ingest/kafka/test_stream_identity.py`.
