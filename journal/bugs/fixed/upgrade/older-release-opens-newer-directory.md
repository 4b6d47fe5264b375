# 0.3.0 opened the data directories of 0.4.0

**Found by.** The independent check of the fixes for disks.

**Symptom.** After a rollback of the programs, the tablet servers started and took their replicas for damaged.

**Cause.** The formats of replica records and tablets had changed, but the version of the directory had not.

**Fix.** The `identity` file has version 2, which each start writes before it opens the WAL.

**Test.** `tests/process/cluster/test_directory_version.py`.
