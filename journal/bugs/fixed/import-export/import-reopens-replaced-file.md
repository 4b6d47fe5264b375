# A replaced file was loaded under the old header

**Found by:** The independent check of earlier leads.

**Symptom:** Columns were swapped, and a Parquet file with fewer columns crashed the command.

**Cause:** Each pass opened the path again.

**Fix:** The file's inode, size and modification time are compared after every open and every block. Keeping descriptors
open would limit the number of files, and would miss a rewrite in place.

**Cost:** One `stat` per block. Renaming a file during its import ends the command.

**Test:** `test_a_file_that_changes_between_passes_is_rejected` in `tests/process/interchange/test_import_ambiguity.py`.
