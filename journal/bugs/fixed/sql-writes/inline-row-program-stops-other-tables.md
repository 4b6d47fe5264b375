# A slow row program ran on the event loop

**Found by.** The review of [the fix for slow row programs](row-program-stops-other-tables.md).

**Symptom.** An upsert of 32 cached rows of 1 MB, with 20 conditions, stopped the queries of other tables for 2 to 3 s.

**Cause.** An entry of up to 8 KiB whose pages are cached applies on the event loop, whatever the size of the stored values.

**Fix.** The dry run and the apply move to the executor if a program reads a stored value above 4 KiB.

**Cost.** One hand-off for such writes.

**Test.** The case with 80,000 repetitions in `tests/sql/write/test_slow_row_programs.py`.
