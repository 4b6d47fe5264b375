# A title directly above a CSV table of only text names the columns

**Found by** the review of [the fix for other titles](../fixed/import-export/import-stores-title-or-quoted-header.md).

**Symptom.** With `--create` and no `--key`, the lines `Bus stops,Europe`, `code,city` and `OSL,Oslo` give the columns `bus_stops` and `europe`, and the header becomes a row.
The title `Bus stops` above lines with semicolons or tabs gives one column.

**Cause.** Nothing but the meaning of the words tells these files from those without a title.

**No fix is possible.** `first name,city`, `Ada,Oslo` and `Bo,Riga` has the same form, and its first line is the header. So any rule on the form misreads or rejects one of the two.
A title of another width than the table's, with commas, is an error already.

**Attempt.** One cell above lines with equal numbers of another delimiter became an error that names `--header-line`. That rejected the valid column `note`, `a;b`, `c;d` of `test_a_header_is_no_title`, and was reverted.

**Workaround.** `--header-line` or `--key`.

**Test.** `tests/known_bugs/test_title_above_text_names_columns.py`.
