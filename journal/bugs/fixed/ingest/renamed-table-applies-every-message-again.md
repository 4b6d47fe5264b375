# A renamed table got every message again

**Found by** the independent check of ingest.

**Symptom.** The command with the new name started at the earliest messages.

**Cause.** The default group has the table's name.

**Fix.** Each start records its group under the table's ID, and a start with another default group fails and names the flag. A rewrite since the last start changes that ID, and still hides the renaming.

**Cost.** None.

**Test.** `test_renamed_table_needs_its_former_group` in `tests/process/ingest/kafka/test_stream_identity.py`.
