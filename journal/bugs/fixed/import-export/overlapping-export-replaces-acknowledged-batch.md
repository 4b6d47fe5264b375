# A slow export replaced an acknowledged batch

**Found by.** The independent check of the native clients.

**Symptom.** A paused `nyala export --consumer` renamed its old batch over the file of a later one.

**Cause.** The path was checked only at the start.

**Fix.** The rename no longer replaces a file. That alone would still deliver the old batch after the loader had removed the newer one. So an export creates its
temporary file before it opens its batch, and removes the temporary files of all others before it publishes its own. A lock would let one paused run block
all later ones, and removing the others at the start would let no run finish that takes longer than the job's period.

**Cost.** One listing of the directory.

**Test.** `tests/process/interchange/test_overlapping_exports.py`.
