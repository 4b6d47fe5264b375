# A repeated subquery with a volatile call ran once

**Found by:** The independent check of the fixes. One of them caused it.

**Symptom:** `OFFSET floor(random() * n) LIMIT 1` chose the same row for each repetition.

**Cause:** NyalaRewind kept the first rows unless a select list or a filter had the volatile call.

**Fix:** The search also covers limits, join conditions, one-time filters, window frames, the inputs of scans and nested
subqueries.

**Cost:** None.

**Test:** `test_repeated_subquery_repeats_its_volatile_calls` in `tests/sql/read/test_rewind.py`.
