# An import that was repeated after a rewrite duplicated rows

**Found by** the independent check of clients and connectors.

**Symptom.** A rewrite failed a non-atomic import into a table without a key. The error called a repetition safe, and that stored the first run's rows again.

**Cause.** The import's record was named by the table's ID, which a rewrite changes. A rewrite also generates new hidden keys, so the earlier rows cannot be recognized.

**Fix.** The record is named by the table's original ID, and has the ID that a non-atomic run has written to. If that differs and the table has rows, the repetition fails before it writes, and names the remedy. The script that found this expects the repetition to succeed, which would need a rewrite that keeps hidden keys.

**Cost.** One call to the masters. Before cluster version 6 they record no original ID, and only the first error's text warns.

**Test.** `test_a_repetition_after_a_rewrite_is_rejected` in `tests/process/interchange/test_import_without_key.py`.
