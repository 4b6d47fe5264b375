# Two quotes merged the rows of a TSV file

**Found by:** The independent check of earlier leads.

**Symptom:** Of five rows with two ditto marks, three were imported.

**Cause:** CSV quoting applied to every delimiter, although many TSV files have none.

**Fix:** A quoted value whose lines are also complete rows is refused, and `--quoting` selects the reading. A column
whose other values are all quoted, as in an export, needs no option.

**Cost:** An exported TSV file needs `--quoting csv` if every value of a column in its first MiB is of that kind.

**Test:** `test_quotes_do_not_merge_complete_rows` in `tests/process/interchange/test_import_ambiguity.py`.
