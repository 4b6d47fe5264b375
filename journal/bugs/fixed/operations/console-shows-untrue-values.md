# The console showed values that were not true

**Found by.** The independent check of the console.

**How it showed.** 12,340 rows read "≤ 12.3 k", a `jsonb` or `char(n)` column had the type `text`, a percentile without
requests was "0 ms", and a million new rows had a size of 1.67 KiB.

**Cause.** The bound was rounded to nearest, the type came from the native schema, an empty histogram gives 0, and the
size counts only files.

**Fix.** A bound is rounded up, the type comes from the SQL rules, the percentile reads "no requests", and the heading
says that the size is the flushed one.

**Cost.** None.

**Test.** `test_row_counts_are_marked_as_bounds_or_unknown` and `test_a_table_page_shows_columns_and_tablets_as_text` in
`tests/process/console/test_console.py`.
