# A TSV export with one multi-line value did not import

**Found by.** The independent check of the operator's tools.

**How it showed.** A column's only value had a line break and a tab, and import asked for `--quoting`.

**Cause.** Its lines were also complete rows, and no other value showed that the column is quoted.

**Fix.** Export quotes every value of a row with a line break, and import takes such a row as one.

**Cost.** None.

**Test.** `test_an_exported_value_that_resembles_two_rows_survives` in `tests/process/interchange/test_import_ambiguity.py`.
