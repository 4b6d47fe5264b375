# A table that was restored in one transaction missed messages

**Found by** the independent review of the fixes for ingest.

**Symptom.** After `pg_restore --clean --single-transaction`, or a restore beside the renamed table, the stream continued at its newer positions.

**Cause.** [The first fix](restored-table-silently-misses-messages.md) took every table that had existed beside the former one for its successor, and one transaction is one log entry.

**Fix.** A table that was created under a used name is no successor, unless it is a rewrite. One that was renamed into place still is.

**Cost.** A migration that renames the table away and creates it again needs an empty `source_state`.

**Test.** `test_recreated_table_needs_new_positions`.
