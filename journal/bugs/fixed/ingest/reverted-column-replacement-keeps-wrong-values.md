# A reverted column replacement kept the wrong values

**Found by** the independent check of ingest.

**Symptom.** After a migration renamed a column, reused its name and was reverted, the table had the other column's values.

**Cause.** The columns of a relation message were matched by name.

**Fix.** They are matched by index: the known columns have the lowest numbers. A column that becomes published between them reloads the table. Rejecting such a message would have stopped the stream for good.

**Cost.** `DROP EXPRESSION` can reload a table.

**Test.** `test_reverted_column_replacement` in `tests/process/ingest/postgres/test_changed_source.py`.
