# A split stopped its table on a file system without hard links

**Found by.** The independent review of the code.

**Symptom.** On exFAT, a table stopped for good at its first automatic split.

**Cause.** The parent closes before any replica links a file, and a failed link was repeated forever. The archives of producers had a fallback, but only for `EXDEV`.

**Fix.** The errors with which file systems refuse links are `kUnsupported`, and `link_or_copy_file` then copies the file. That also resumes a split that is stuck.
Refusing to start on such a file system would have stopped servers that work today.

**Cost.** There, the tablet pauses for two copies of its files. The masters already require that much free space.

**Test.** `test_a_split_copies_files_without_hard_links` in `tests/process/cluster/test_tablet_splits.py`.
