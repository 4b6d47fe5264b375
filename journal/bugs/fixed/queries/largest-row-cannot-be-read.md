# The largest row could not be read

**Found by** the independent stress check. Under a limit of 256 MiB, a row with two values of 16 MiB
was accepted, and then `SELECT *` and `nyala backup` failed.

**Cause.** A row stream limited one row to 1/8 of the memory limit, which is a few bytes too little.

**Fix.** An interval of one row may have 34 MiB under any limit.

**Cost and limits.** None known.

**Test.** `test_largest_row_is_readable` in `tests/sql/write/test_storage_memory.py`.
