# A key of a dropped range failed a whole DELETE or UPDATE

**Found by:** The independent check of reports.

**Symptom:** Another gateway reported 23514 for some seconds. With the masters down, the statement timed out.

**Cause:** The commit resent all keys after refreshing its routes. A key outside the cached ranges always caused a call
of the masters.

**Fix:** The commit omits the keys of dropped ranges, or reports a conflict if their rows had to exist. A read of the
keys, which a tablet confirms, replaces the call of the masters.

**Test:** `test_write_ignores_the_keys_of_a_dropped_range` in `tests/sql/transaction/test_write_buffer.py`.
