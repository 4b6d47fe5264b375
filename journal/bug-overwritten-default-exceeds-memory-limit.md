# Overwriting a long default exceeds the memory limit

**Found by.** The independent check of the fixes to storage.

**How it showed.** `UPDATE t SET b = NULL` on 4,000 rows takes three times a limit of 256 MiB, if `b` was added with a
default of 200 kB.

**Cause.** `overwrite_cell` copies the default into the undo record of each row, and memory is not checked within one
group of operations.

**Fix.** **Open**, and not yet attempted.

**Test.** `tests/known_bugs/test_overwritten_default_exceeds_memory_limit.py`.
