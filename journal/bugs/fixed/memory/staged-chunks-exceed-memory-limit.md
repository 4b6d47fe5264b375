# Staged chunks exceeded the memory limit on a full disk

**Found by.** The independent check of the core.

**Symptom.** A follower with 100 MiB of free space caught up on an `INSERT` of 600 MB of compressible rows. It reached 707 MiB under a
limit of 256 MiB.

**Cause.** A chunk that could not be written stayed in memory, without a bound. The leader checks only that a majority has space.

**Fix.** A chunk stays in memory only while the state of all tablets takes less than 1/8 of the limit. Otherwise its entry stays
unapplied, and the write is repeated every 200 ms. A dropped tablet discards such chunks, so that the drop still frees the space.

**Cost.** Such a replica applies nothing further, not even the transaction's abort, until space returns or its table is dropped.

**Test.** `test_unwritten_chunks_wait_for_disk_space` and `test_a_drop_frees_the_disk_while_chunks_wait` in
`tests/process/python/test_full_disks.py`. Their peaks were 379 and 1,567 MiB without the fix, and 125 and 194 MiB with it.
