# An import stored the deletions of a file of changes as rows

**Found by** following an operator's task of keeping a copy current.

**Symptom.** A file of `nyala export --since` was rejected for its column `_change`, with the advice to pass `--ignore-unknown-columns`. With that, or with `--create`, each deleted row was upserted.

**Fix.** The last field is the label if it has the name that an export gives it, and the table has no such column. Its deletions apply in the order of the file, with their version.

A `replaced` row is rejected. The command writes one only for a table without a key, where no key links it to its `upsert`. Skipping it would leave the earlier row if the target's key has changed.

**Test.** `tests/process/interchange/test_import_of_changes.py`.
