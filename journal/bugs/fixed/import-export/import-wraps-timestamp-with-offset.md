# Import turned the year 2262 into 1677

**Found by.** The independent check of the fixes to recovery.

**How it showed.** A nanosecond timestamp near the end of its range, with the zone `+05:30`, got the year 1677 as text.

**Cause.** Arrow's cast adds a fixed offset in 64 bits.

**Fix.** A fixed offset is formatted as a named zone is.

**Cost.** None.

**Test.** `test_extreme_times_and_nested_extension_types_keep_their_text` in `tests/process/interchange/test_import_values.py`.
