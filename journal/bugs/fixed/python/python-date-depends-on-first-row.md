# The first row's zone changed the other rows' dates

**Found by:** The independent check of clients and connectors.

**Symptom:** After a datetime of New York, March 5 was stored as March 4.

**Cause:** pyarrow gives an array the zone of its first value.

**Fix:** The conversion knows the column's type, and for a `date` uses each value's own local time.

**Cost:** None.

**Test:** `test_values_are_stored_as_given` in `tests/process/python/test_column_conversion.py`.
