# Missing text was stored as 'nan'

**Found by:** The independent check of earlier leads.

**Symptom:** The records of a pandas frame stored `nan` in a text column, or raised a pyarrow exception.

**Cause:** pandas marks missing text with a float NaN, which Arrow cast to text.

**Fix:** A NaN object for a text column is refused, since pandas means NULL and PostgreSQL stores `NaN`. Errors of a
column's conversion are `nyala.Error`, with the column's name.

**Cost:** Such a program must pass `None` or the frame.

**Test:** `test_values_that_would_change_are_rejected` in `tests/process/python/test_column_conversion.py`.
