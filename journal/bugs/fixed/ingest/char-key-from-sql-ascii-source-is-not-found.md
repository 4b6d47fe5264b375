# A char(n) key from a SQL_ASCII source was not found

**Found by** the independent check of ingest.

**Symptom.** Lookups missed keys with non-ASCII characters.

**Cause.** Such a source pads to n bytes, and its text was trusted.

**Fix.** `RowBuilder` always pads `char(n)` itself.

**Cost.** Tables with such a key are reloaded once after the upgrade, which corrects the stored keys.

**Test.** `test_char_key_of_sql_ascii_source` in `tests/process/ingest/postgres/test_changed_source.py`.
