# A temporarily published column shifted the next one's values

**Found by** the independent check of clients and connectors.

**Symptom.** After `DROP EXPRESSION`, writes and `DROP COLUMN` between two reads of the catalog, a column had the dropped one's values. No release has this bug.

**Cause.** [The first fix of a reverted replacement](reverted-column-replacement-keeps-wrong-values.md) matched columns by index. Its message looks the same as this one, in which the names are right.

**Fix.** If a known name is at another index, neither reading is trusted: the state marks the table as stale, and the next session reloads it.

**Cost.** A reload after either migration.

**Test.** `test_column_is_published_temporarily` in `tests/process/ingest/postgres/test_changed_source.py`.
