# An exported row was refused as a repeated header

**Found by:** The independent check of clients and connectors.

**Symptom:** A table with names such as `Order ID`, and a row that equals them, could not be imported again.

**Cause:** Export quoted such names as it quotes values.

**Fix:** A name is quoted only if it has a delimiter, a quote, a backslash, a line break or surrounding spaces. If every
name has one, such a row is refused by default. Standard CSV has one spelling for it, so the export is byte for byte the
concatenation of the exports of the rows before it and after it. An import that accepted the one would store the other's
header as a row. Parquet has no such ambiguity.

Only the user knows which of the two a file is, but had no way to say so: the error advised unquoting the names, which is impossible here.
`--repeated-header data` now says it, and the error names that option. These would need no option, and were not built:

| Mark the row with | Obstacle |
|---|---|
| Another line ending | PostgreSQL's `COPY` rejects mixed endings, and concatenated files can have them |
| A space or an empty line before it | Other readers take that for data |

**Cost:** None.

**Test:** `test_exported_rows_that_resemble_syntax_survive` and `test_an_exported_row_may_equal_a_quoted_header` in
`tests/process/interchange/test_import_ambiguity.py`.
