# The statistics sample of a long added default exceeded the memory limit

**Found by** the independent check of storage.

**Symptom.** A column with a default of 100 kB was added to 40,000 rows. The gateway's automatic sample took the server to 1,371 of 256 MiB.

**Cause.** That of [the failed backups](added-default-breaks-scans-and-backup.md). A read also reserved nothing for the default, so several ran at once.

**Fix.** That of the backups, which alone left eight concurrent reads at 353 MiB. A read now also reserves the copies of the defaults of its columns.

**Cost.** Reads of a column with a long default run with less concurrency, even if no row has that default.

**Test.** `test_queries_of_long_added_default` and `test_concurrent_streams_of_long_added_default` in `tests/process/cluster/test_read_memory.py`.
