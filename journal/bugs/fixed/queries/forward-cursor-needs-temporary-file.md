# A forward cursor failed under temp_file_limit

**Found by:** The independent check of the fixes. One of them caused it.

**Symptom:** `MOVE ALL` gave 53400.

**Cause:** A cursor without SCROLL kept up to 256 MiB in a file, whatever space there was.

**Fix:** When it opens, it limits itself to 1/16 of `temp_file_limit` and of the free disk space, or to what fits in
memory. Catching the write error was rejected: closing PostgreSQL's tuple store writes again.

**Cost:** Backward movement ends earlier where space is short. A disk that fills up after the cursor has opened still
fails it.

**Test:** `test_forward_cursor_needs_no_temporary_file` in `tests/sql/read/test_rewind.py`.
