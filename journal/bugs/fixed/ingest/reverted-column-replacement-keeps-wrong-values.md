# A reverted column replacement kept the wrong values

**Found by** the independent check of ingest.

**Symptom.** After a migration renamed a column, reused its name and was reverted, the table had the other column's values.

**Cause.** The columns of a relation message were matched by name.

**Fix.** A message that has a known name at another index reloads the table. [Matching by index](dropped-generated-column-shifts-values.md) was wrong too. Rejecting such a message would have stopped the stream for good.

**Cost.** `DROP EXPRESSION` can reload a table.

**Test.** `test_reverted_column_replacement` in `tests/process/ingest/postgres/test_changed_source.py`.
