# An import without a key took a title for the header

**Found by.** The independent check of the native clients.

**Symptom.** With `--ignore-unknown-columns`, a file with a title stored only NULLs. With `--create`, the title named the columns.

**Cause.** The header was the first row that named every key column, which any row does if there is none.

**Fix.** `csv_header.cc` chooses the row that names the most columns. For a new table it skips rows of one cell above a row of names, and rejects a
first row with a number or a date above such a row. A file of any format must match a column. `--header-line` resolves what stays ambiguous.
The table with a key keeps its rule: taking the best match there would skip the first of two concatenated files.

The first version took any row with one name for a title, under any delimiter. A review lost the first row of `,city` from pandas, and of one column whose values
contain `|`. A title must now be in the first cell, and a file that is also a single column is an error.

A title of several cells needed [another fix](import-stores-title-or-quoted-header.md).

**Cost.** None.

**Test.** `test_a_title_is_skipped` and the tests after it, in `tests/process/interchange/test_import_without_key.py`.
