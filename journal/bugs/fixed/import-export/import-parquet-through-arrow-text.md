# Arrow's text changed Parquet values

**Found by:** The independent check of clients and connectors.

**Symptom:** 4915112345678 became `4.915112345678e+12`, and an offset lost its seconds.

**Cause:** A change of type used Arrow's cast to text.

**Fix:** `arrow_text.cc` formats floats and decimals in PostgreSQL's notation, and zoned timestamps with their whole
offset. Python writes use it too.

**Cost:** Text keys that earlier versions made from such numbers differ from the new ones.

**Test:** `test_parquet_values_survive_a_change_of_type` in `tests/process/interchange/test_import_ambiguity.py`.
