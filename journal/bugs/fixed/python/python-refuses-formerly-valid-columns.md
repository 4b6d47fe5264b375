# Python refused three kinds of valid columns

**Found by:** The independent check of the fixes. One of them caused it.

**Symptom:** INVALID_ARGUMENT for nanoseconds beside the year 9999, NumPy uint64 scalars above 2**63, and Polars Int128.

**Cause:** Each was converted to an Arrow type that cannot hold it.

**Fix:** Unsigned scalars keep their type, and Int128 becomes a decimal. Nanoseconds beside a distant year are rounded
in Python, except in keys and operands, which stay refused. Passing them as text failed, since Arrow parses no
nanoseconds into microseconds.

**Cost:** None.

**Test:** `test_values_are_stored_as_given` in `tests/process/python/test_column_conversion.py`.
