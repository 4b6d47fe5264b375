# A restored table missed the messages since its backup

**Found by** the independent check of ingest.

**Symptom.** After a restore of one table, the command continued at the newer positions.

**Cause.** No position recorded its table.

**Fix.** A position has the IDs of its cluster, its position table and its table. For another table, `TableHistory` decides from the DDL log: a rewrite, or a table that existed beside the former one, continues. A restored table, or one that was created after the drop, is an error. A position with other IDs in the first two was restored itself, and is accepted.

Refusing every other ID, as `ingest postgres` does, would stop the stream at each rewrite. [A later fix](table-restored-in-one-transaction-misses-messages.md) narrowed the successors.

**Cost.** The state is JSON from cluster version 6 on, because 0.5.0 compares it with the topic's ID. Dropping and creating a table now requires the documented deletion of its positions, or an empty `source_state`.

**Test.** `test_restored_table_needs_the_positions_of_its_backup`, `test_recreated_table_needs_new_positions` and `test_position_continues_in_the_successors_of_its_table` in `tests/process/ingest/kafka/test_stream_identity.py`.
