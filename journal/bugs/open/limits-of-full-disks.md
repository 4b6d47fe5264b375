# Full disks can still block reads

**Found by.** The work on the fixes for [restarts](../fixed/disk-space/restarts-on-full-disk-exhaust-wal.md) and
[large commits](../fixed/disk-space/large-commit-fills-disks-and-blocks-drop.md), as their limits. Each was then reproduced on real processes. The second
[is fixed](../fixed/disk-space/executing-commit-blocks-drop.md). The first is open. The operator has to free space outside the data directory.

**Restarts use up the WAL reserve.** Each start logs an election of each tablet. A server with 1,000 tablets took about 20 restarts
to fill the 8 MiB, and then elected no leader. A larger reserve only moves that number. To recycle the reserve, the WAL has to release
the segments before it, whose unflushed entries need a flush or a spill file of up to their size. It would therefore have to release
a segment from its middle, which recovery treats as lost data, and to keep the first entry of every term. That is a new WAL format.

Part of the reserve went to padding, so a full server now collects records for 50 ms before each WAL write. In one run, that raised
the number to 32. It costs those 50 ms for each log entry on a full disk. Two further designs were examined and not built:

- Compacting the reserve into a second preallocated file. Each election leaves an entry that must stay until the entries before it
  are flushed, so this also only raises the number, perhaps fourfold, for a change of the recovery format.
- Deleting a placeholder file to make room for flushes. That removes the limit only if the unflushed rows fit, and a disk usually
  fills because they did not.

**Test.** An expected failure in `tests/known_bugs/test_limits_of_full_disks.py`.
