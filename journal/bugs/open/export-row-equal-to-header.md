# An exported row was refused as a repeated header

**Found by:** The independent check of clients and connectors.

**Symptom:** A table with names such as `Order ID`, and a row that equals them, could not be imported again.

**Cause:** Export quoted such names as it quotes values.

**Fix:** A name is quoted only if it has a delimiter, a quote, a backslash, a line break or surrounding spaces. If every
name has one, such a row is still refused. Standard CSV has one spelling for it, so the export is byte for byte the
concatenation of the exports of the rows before it and after it. An import that accepted the one would store the other's
header as a row. Parquet has no such ambiguity.

**Cost:** None.

**Test:** `test_exported_rows_that_resemble_syntax_survive` in `tests/process/interchange/test_import_ambiguity.py`.
