# Cached plans made a server refuse all writes

**Found by.** The independent check of the fixes.

**How it showed.** After 12 to 16 appends to a value of 8 MB, writes to every table failed for lack of memory.

**Cause, fix and test.** See [unaccounted-objects-exceed-memory-limit.md](../memory/unaccounted-objects-exceed-memory-limit.md).
