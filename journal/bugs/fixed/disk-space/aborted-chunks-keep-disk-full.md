# The chunks of an aborted transaction keep a disk full

**Found by.** The review of [the bound on unwritten chunks](../memory/staged-chunks-exceed-memory-limit.md). It shows without that bound too.

**Symptom.** One of three servers had 100 MiB free when an `INSERT` of 300 MB gave 23505. Its staging files still filled the disk 75 s later, so
the crash of another server stopped the writes to an unrelated table. Adding space or dropping the table ends it.

**Cause.** Staging uses the last byte of the disk. Staging files are removed after a flush, which needs space. If the chunks do not fit in memory
either, the replica never reaches the abort. It cannot skip them, since each replica computes the vote from the chunks.

**Failed fix.** Staging left 32 MiB free. The server still reported a full disk, and the write to the other table still failed, so the change
was undone. The likely reason is that the WAL and the flush of the chunks in memory need more.

**Fix.** A replica [no longer needs the vote](../../../design/held-rejections.md), so it needs no chunk of a transaction that aborts. A server that lacks space
removes those files without a flush. Its WAL may be too full to receive the abort, so it asks the leader, which remembers the last 64.
After a restart, a missing staging file counts as discarded. If a commit needs it nevertheless, the replica fails and is copied.

That passed with compressible rows, and failed with random ones. The WAL had grown its segments to 64 MiB, and with 37 MiB free it reported a full disk
for good. This probably also defeated the failed fix. A segment now takes at most 1/16 of the free space.

**Review.** Reading the fix found five gaps, each of which a test then showed:

| Gap | Fix |
|---|---|
| The list of aborts was in memory, so a leader that flushed and restarted forgot it | State version 6 stores it |
| So was the flag of chunks that a log of 0.4.0 needs for a vote. A lagging follower could discard them and fail | It is stored too, and set for every earlier state |
| A fenced replica without its staging file answered a commit with `kAborted`, although an earlier leader had voted yes | Only a prepare learns the vote |
| The last flush listed the removed file, so a full server was no copy source | A checkpoint omits it, unless a later flush has removed it |
| An abort with 8 KiB of reserved keys was compressed, and the search behind a dry run skipped it | Steps without operations are not compressed |

**Limits.** The query uses no relay. The chunks of a client that died are aborted after 5 minutes.

**Tests.** `test_a_follower_frees_the_chunks_of_an_aborted_transaction_that_did_not_fit` in `tests/process/python/test_full_disks.py`, `FullCopySourceTest`, and the tests of missing
staging files in `src/tablet/tablet_state_test.cc`. The simulator's fault `tserver.collect_chunks` removes such files without a full disk.
