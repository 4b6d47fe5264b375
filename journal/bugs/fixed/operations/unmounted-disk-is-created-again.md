# A server created its replica directory again below an unmounted mount point

**Found by.** The independent review of the code below SQL.

**Symptom.** After a lazy unmount, a table that was created within 5 s had its replicas on the parent file system, where the next mount hides them.

**Cause.** `create_directories` created every missing parent, the listed directory too. The probe then succeeded there.

**Fix.** The file system never creates a directory that the process has locked or has tried to: the data directory and the listed disks. That covers
creations, copies, flushes and archives in one place. A check by each caller would have left a window between the check and the creation.

**Cost.** None.

**Test.** `does_not_create_the_root_of_an_unmounted_disk` in `src/io/runtime/real_environment_test.cc`.
