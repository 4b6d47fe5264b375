# Building clustered copies exceeded the memory limit

**Found by** the independent check of storage.

**Symptom.** Eight sessions that repeated index lookups of wide rows took a server to 515 of 256 MiB.

**Cause.** A scan compared the copies' account with its limit only before it started. It then read and copied at least 8 blocks, on one
thread per copy, and copied a shared default into every row.

**Fix.** A scan reserves each source block in the copies' account before it reads it, and the measured size of its copy before it
inserts that. A block whose copy does not fit counts as unsuitable, so it is retried ever more rarely.

**Cost.** The copies stop one source block below their limit.

**Test.** `test_concurrent_builds_of_clustered_copies` in `tests/process/cluster/test_read_memory.py`.
