# A non-atomic import that was repeated on another machine duplicated rows

**Found by** the review of the fix for repeated imports.

**Symptom.** After an interrupted `nyala import --no-atomic` into a table without a primary key, the same command on another machine stored the first run's rows again. So did one of input above a transaction's limit.
A run that had begun beside an atomic import of the same files was not recognized on its own machine either, because a repetition examined only the first free record.

**Cause.** Only a local record told a repetition from a second import of the same rows.

**Fix.** From cluster version 7 on, [the masters keep the records](../../../design/import-records.md), and a repetition lists all of its import. Both cases remain until the upgrade is finalized.

**Test.** `tests/process/interchange/test_import_repetitions.py`.
