# `SET DEFAULT` did not make a deletion apply

**Found by** the independent check of ingest.

**Symptom.** The manual's remedy had no effect, and a dropped default still counted.

**Cause.** The decoder used the default that the column was created with.

**Fix.** It reads the present one from the masters. See also [the main entry](debezium-deletion-misreads-version.md).

**Cost.** One call for each version of a table whose default has changed.

**Test.** `test_deletion_is_compared_with_the_present_default` in `tests/process/ingest/kafka/test_debezium_deletions.py`.
