# The split of a block with a long default stalled its tablet

**Found by.** The independent check of the fixes.

**How it showed.** An update of one row gave 40003, while a merge copied the default into every row.

**Cause, fix and test.** See [grown-blocks-exceed-memory-limit.md](../memory/grown-blocks-exceed-memory-limit.md).
