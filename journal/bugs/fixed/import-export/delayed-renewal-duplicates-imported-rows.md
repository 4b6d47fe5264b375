# A delayed renewal made the repetition of an import duplicate rows

**Found by** reading how a repetition decides that the owner of a [record](../../../design/import-records.md) is running.

**Symptom.** A non-atomic import without a key was killed, and its atomic repetition succeeded. The table had 1,038,854 rows instead of 1,000,000.

**Cause.** Any change of the record's revision counted as proof that its owner runs. The network had delayed the killed run's last renewal until the repetition was watching.
So that took itself for a second import, and chose other hidden keys.

**Fix.** The high half of a revision's sequence number is a round, which an owner raises only after an acknowledgment of the previous one. It counts as running once it is two rounds past the first observation,
which no update sent before that can be. An overlapping import therefore waits up to 2 s instead of 1 s.

**Test.** `test_delayed_renewal_of_a_killed_run_adds_no_rows` in `tests/process/interchange/test_import_repetitions.py`.
