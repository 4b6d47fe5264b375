# Old images under another path verified each other

**Found by.** The independent check of the fixes for disks.

**Symptom.** Two voters were restored to a new path without a reboot. They served, and an acknowledged row was missing.

**Cause.** A boot record with another path never refuted a disk.

**Fix.** The identity stores the path at which the disk last ran. The record of an ended process at that path applies to the disk,
wherever it is now. Applying every record would have been simpler, but then a copy that had run would refute its original.

A copy whose original is still running is not refuted. It may belong to a copy of the whole cluster, and otherwise the original
refuses it.

**Cost.** An older copy of a whole cluster needs `nyala trust-disk` if it starts on the machine of its stopped original.

**Test.** `test_an_old_image_waits_under_another_path` in `tests/process/cluster/test_moved_directories.py`.
