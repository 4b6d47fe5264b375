# INT96 timestamps lost their nanoseconds

**Found by:** The independent check of clients and connectors.

**Symptom:** 1,000 distinct keys became 100 rows.

**Cause:** The Parquet reader coerced INT96 to microseconds before any check.

**Fix:** The raw values decide the reader's unit. Always reading nanoseconds would wrap 9999-12-31 around. The unit
applies to the whole file, so one with both nanoseconds and such a year is refused.

**Cost:** One more read of INT96 columns.

**Test:** `test_int96_timestamps_keep_their_nanoseconds_and_range` in `tests/process/interchange/test_import_ambiguity.py`.
