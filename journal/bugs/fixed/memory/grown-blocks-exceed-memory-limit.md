# Rows that grew exceeded the memory limit

**Found by.** The independent check under stress.

**How it showed.** Storing 1 MB in each of 1,000 existing rows took 1.5 to 1.9 times the memory limit.

**Causes.**

- Only appends bounded a block's strings. A merge split a block of 32 MiB, but became due only after a flush, and the
  writes continued meanwhile. Every read, flush and merge holds a whole page, several times.
- Deferred writes were limited by their number, not by their size.
- A merge held one column of all blocks that overlap a batch, and cut batches by row counts.
- Overwriting the default of an added column made a block's size negative, which hid its growth.

**Failed attempt.** With one copy of the page removed, the peak was still 384 of 256 MiB.

**Fix.** A write that finds its block above 1/20 of the limit (12 to 128 MiB) ends its
[slice](overwritten-default-exceeds-memory-limit.md), and the tablet waits for a merge that splits the block. It does
not wait while merges fail for lack of disk space, since a drop must still apply. A block defers at most 2 MiB. A merge
cuts a batch at the strings of one rowset, and keeps only the batch's strings of each source page.

**A failure of the first version.** A merge copied the long default of an added column into every row. The independent
check of this fix made a tablet wait for a merge of 100 GB, from 250,000 narrow rows. The outputs now share the default, and
a page that has nothing else is not stored.

**Cost.** Such writes wait for a rewrite of their rowset, and reads of the tablet at later timestamps wait with them.
Under a limit of 256 MiB, rows that grow in key order cause one merge per 12 MiB. Such a merge starts
whatever the maintenance rate limit says, and the next flush waits for its bytes instead. Merges read the string pages of blocks
above 1 MiB twice.

**Test.** `test_existing_rows_grow` and `test_split_shares_a_long_default` in `tests/sql/write/test_growing_rows_memory.py`.
