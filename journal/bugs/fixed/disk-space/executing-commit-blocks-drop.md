# A commit that is executing blocks `DROP TABLE` on a full disk

**Found by.** The work on the fix for [large commits](large-commit-fills-disks-and-blocks-drop.md), as its limit.

**How it showed.** Another program filled the disk while a commit of 300 MB was executing. The write buffers filled, the server applied nothing more
for any table, and `DROP TABLE` timed out and freed nothing.

**Cause.** The space for a staged commit is checked, and not reserved. A dropped tablet is deleted only after it has applied its close and resolved
its transactions, and those entries were behind the remaining rows.

**Fix.** While flushes fail, long work stops at a write pressure of 0.8, below the 1.1 at which all applies stop. A dropped tablet whose applies wait
on a full disk then *discards* its writes: it applies its log without writing a row. The decisions of transactions do not depend on rows, so their
recovery gets true answers. Everything that does is withheld:

- Snapshots from the first discarded write on never complete, and writers get `OUTCOME_UNKNOWN`.
- The state is never flushed, so a restart or a copy starts from a true one. After 10 s without its deletion, the tablet is opened again, which frees its buffers.
- A vote on checked rows, or a producer's write, opens it again at once. Assuming a yes, as was proposed, is unsafe: the false prepare changes later votes.

A placeholder file would not reserve the space. It must shrink before each flush, and the other program then takes what it frees.

**Second fix.** If the commit also had stalled rows in a table that was not dropped, `DROP TABLE` returned but freed nothing. The dropped tablet had to learn that
the other participant has the commit, and that question was a log entry behind the stalled rows. A tablet now answers it from its applied state, which is final
once it says committed. A vote on checked rows no longer reopens the tablet either, since [both votes have one effect](../../../design/held-rejections.md).

**Limits.** The drop [still waits for space](../../open/drop-waits-for-disk-space.md) if the other participant stalled before it reached the commit. It was
also expected to wait behind a producer's write, but does not: the replica fails with `DISK_FULL`, and the masters then delete it undrained.
`tests/process/python/test_drop_on_full_disk.py` shows that.

**Tests.** `test_a_drop_frees_a_disk_that_filled_while_a_commit_was_executing` and `test_a_drop_frees_space_while_a_commit_on_two_tables_is_stalled` in
`tests/process/python/test_full_disks.py`; `reports_only_decisions_after_it_has_discarded_writes` in `src/tablet/tablet_state_test.cc`.
