# One log entry exceeded the memory limit

**Found by.** The independent check of the fixes to storage. The manual listed the general case as a limit.

**How it showed.** `UPDATE t SET b = NULL` on 4,000 rows took three times a limit of 256 MiB, if `b` was added with a
default of 200 kB. So did a small write that replaced long values in many blocks. A restart replayed the same entry.

**Cause.** Each row's undo record has a copy of the previous value, and memory was checked only between log entries, or
between the chunks of a transaction.

**Fix.** The store stops after the row that has grown its buffers by 4 MiB, and the server admits the next slice as it
admits an entry. Writes with equal timestamps already act as one, so only the position is new: a transaction has the
index of its next row, and the rest of a native write becomes held work with the outcomes so far. A flush saves both
(tablet state version 4). Reads wait for held work, so none sees a part of a write. The simulator ends slices at random.

Two other places made one copy of the default for each row. A scan of an earlier snapshot now shares the default's bytes.
A flush built the undo of all deferred writes at once, so a table with a default above 256 bytes no longer defers.

**Cost.** The undo on disk still has one compressed copy of the default per row. Updates of uncached rows of such a table
load their pages.

**Tests.** `tests/sql/write/test_growing_rows_memory.py`, and `SlicedApplyTest` in `src/tablet/tablet_state_test.cc`, which
restarts after each slice.
