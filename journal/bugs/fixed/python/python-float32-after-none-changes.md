# A leading None changed the stored values of NumPy float32 scalars

**Found by:** The independent check of the fixes. One of them caused it.

**Symptom:** 2.675 became 2.67 instead of 2.68.

**Cause:** Only the first value decided whether the column kept its NumPy type. Otherwise its values were widened.

**Fix:** The first value that is not missing decides, also after pandas' NA.

**Cost:** One more pass over a list if pandas is loaded.

**Test:** `test_values_are_stored_as_given` in `tests/process/python/test_column_conversion.py`.
