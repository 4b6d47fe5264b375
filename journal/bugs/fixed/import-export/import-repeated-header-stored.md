# A repeated header was stored as a row

**Found by:** The independent check of clients and connectors.

**Symptom:** Concatenated files stored the second header if its quoting or case differed.

**Cause:** Rows were compared with the header's raw fields.

**Fix:** They are compared by normalized name. That alone would refuse an exported row that equals the names, so a
quoted value is data if its column's name is unquoted and all its values in the first MiB are quoted. A fully quoted
header after an export is therefore still stored: the file is exactly the export of such a row.

**Cost:** One normalized field per row, and one more parse of the first MiB.

**Test:** `test_a_repeated_header_is_rejected_in_any_spelling` in `tests/process/interchange/test_import_ambiguity.py`.
