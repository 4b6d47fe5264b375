# A summer midnight after 2037 became the previous day

**Found by:** The independent check of clients and connectors.

**Symptom:** Midnight of 2045-07-01 in Riga was stored as June 30.

**Cause:** Arrow's casts ignore the rule at the end of a zone file.

**Fix:** Python takes the local time from its own zone data. Import formats zoned timestamps with Abseil, which applies
the rule.

**Cost:** A zoned array for a `date` column passes through Python objects.

**Test:** `test_frames_are_converted_as_their_columns` in `tests/process/python/test_column_conversion.py`.
