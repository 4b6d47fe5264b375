# The chunks of an aborted transaction keep a disk full (open)

**Found by.** The review of [the bound on unwritten chunks](../fixed/memory/staged-chunks-exceed-memory-limit.md). It shows without that bound too.

**Symptom.** One of three servers had 100 MiB free when an `INSERT` of 300 MB gave 23505. Its staging files still filled the disk 75 s later, so
the crash of another server stopped the writes to an unrelated table. Adding space or dropping the table ends it.

**Cause.** Staging uses the last byte of the disk. Staging files are removed after a flush, which needs space. If the chunks do not fit in memory
either, the replica never reaches the abort. It cannot skip them, since each replica computes the vote from the chunks.

**Failed fix.** Staging left 32 MiB free. The server still reported a full disk, and the write to the other table still failed, so the change
was undone. The likely reason is that the WAL and the flush of the chunks in memory need more.

**Test.** `tests/known_bugs/test_aborted_chunks_keep_disk_full.py`.
