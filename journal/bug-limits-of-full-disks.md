# Full disks can still block reads and `DROP TABLE`

**Found by.** The author of the fixes for [restarts](bug-restarts-on-full-disk-exhaust-wal.md) and
[large commits](bug-large-commit-fills-disks-and-blocks-drop.md), as their limits. Each was then reproduced on real processes. Both
are open, and no fix was built. The operator has to free space outside the data directory.

**Restarts use up the WAL reserve.** Each start logs an election of each tablet. A server with 1,000 tablets took about 20 restarts
to fill the 8 MiB, and then elected no leader. A larger reserve only moves that number. To recycle the reserve, the WAL has to release
the segments before it, whose unflushed entries need a flush or a spill file of up to their size. It would therefore have to release
a segment from its middle, which recovery treats as lost data, and to keep the first entry of every term. That is a new WAL format.

**The space for a staged commit is checked, and not reserved.** Another program filled the disk while a commit of 300 MB was
executing. The write buffers filled, the server applied nothing more, and `DROP TABLE` timed out and freed nothing. If the disk
fills before the commit, its last staged chunk is refused. If the remaining rows fit in the write buffers, the drop succeeds.

A placeholder file does not reserve the space: it must shrink before each flush, and the other program then takes what it frees.
Flushes would have to write into the allocated file. The alternative is a drop that discards the buffers and the pending rows, and
still answers the recovery of open transactions. A mistake in that splits transactions, which is worse than this outage.

**Test.** One expected failure for each in `tests/known_bugs/test_limits_of_full_disks.py`.
