# A dict or a string was iterated as a column

**Found by:** The independent check of clients and connectors.

**Symptom:** `upsert(frame.to_dict())` stored index labels, and `delete({"id": "12"})` deleted rows 1 and 2.

**Cause:** Every column value was passed to `list`.

**Fix:** Strings, bytes, mappings and arrays that are not one-dimensional are refused. So is a set beside other columns,
whose order would pair the wrong values. A set as the only column is harmless and still works.

**Cost:** None.

**Test:** `test_a_column_must_be_a_sequence` in `tests/process/python/test_column_conversion.py`.
