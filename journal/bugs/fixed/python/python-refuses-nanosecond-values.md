# Nanoseconds outside the key were refused

**Found by:** The independent check of clients and connectors.

**Symptom:** A frame with nanoseconds raised an error, although the manual promises rounding.

**Cause:** `convert_assigned_values` never asked for rounding.

**Fix:** It does.

**Cost:** None.

**Test:** `test_values_are_stored_as_given` in `tests/process/python/test_column_conversion.py`.
