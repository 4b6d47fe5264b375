# Invalid UUIDs, NumPy bytes and categorical durations were stored

**Found by:** The independent check of clients and connectors.

**Symptom:** Any 16 characters became a UUID, NumPy bytes ended at a zero byte, and a categorical duration lost its
unit.

**Cause:** Text was cast to binary before it was parsed; pyarrow reads dtype `S` as C strings; type checks saw the
dictionary and not its values.

**Fix:** Text for a `uuid` is parsed, NumPy strings are converted by NumPy, and dictionaries are decoded first. NumPy
itself drops trailing zero bytes of dtype `S`.

**Cost:** NumPy strings pass through Python objects.

**Test:** `test_values_that_would_change_are_rejected` in `tests/process/python/test_column_conversion.py`.
