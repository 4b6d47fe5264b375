# JSON strings changed their type in jsonb

**Found by:** The independent check of clients and connectors.

**Symptom:** `"123"` became a number, and `"hello"` was refused.

**Cause:** The reader dropped the quotes, and the content was parsed as a document.

**Fix:** The reader records which values are strings, and they are quoted again for `json` and `jsonb` columns.

**Cost:** A document that a file encodes as a string is now stored as that string.

**Test:** `test_json_values_keep_their_json_type` in `tests/process/interchange/test_import_ambiguity.py`.
