# The statistics sample of a long added default exceeded the memory limit

**Found by** the independent check of storage.

**Symptom.** A column with a default of 100 kB was added to 40,000 rows. The gateway's automatic sample took the server to 1,371 of 256 MiB.

**Cause and fix** are those of [the failed backups](added-default-breaks-scans-and-backup.md).

**Test.** `test_queries_of_long_added_default` in `tests/process/cluster/test_read_memory.py`.
