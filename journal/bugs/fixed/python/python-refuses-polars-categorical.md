# Polars categoricals were refused

**Found by:** The independent check of clients and connectors.

**Symptom:** A `Categorical` or `Enum` column failed with a missing Arrow kernel.

**Cause:** Arrow cannot take from, or parse, the `string_view` layout.

**Fix:** `decode_array` removes dictionaries and views before any conversion, also in Parquet import.

**Cost:** One copy of such a column.

**Test:** `test_values_are_stored_as_given` in `tests/process/python/test_column_conversion.py`.
