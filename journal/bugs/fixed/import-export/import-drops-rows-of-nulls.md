# Import dropped rows of NULLs

**Found by.** The independent check of the native clients.

**Symptom.** The CSV export of a table without a key lost every row whose values were all NULL when it was imported. A JSON file of empty objects, and `insert([{}, {}])` in Python, stored nothing.

**Cause.** Import skipped empty rows, which was safe only while every table had a key. The other two inputs became tables without columns, and so without rows.

**Fix.** An empty row is skipped only if the table cannot hold it, or if its number of fields is wrong. Otherwise the file decides, because CSV has one spelling for
both a spreadsheet's empty row and a row of NULLs.

| Option | Verdict |
|---|---|
| Always store it, as `COPY` does | Adds rows to every spreadsheet with an empty row |
| Always require an option | An export would not import with default flags |
| Mark an export by the quoting of its header | The exports of earlier releases have no mark |
| Store it if the file has the form of an export, and otherwise require `--empty-rows` | Chosen |

A file with LF line endings and no unquoted text has that form whoever wrote it, so a note counts the stored rows. A review got a NULL from the empty last line of
a single column. That line is now an error, and an export puts a value last.

**Cost.** Other files with such rows need `--empty-rows` for a table without a key.

**Test.** `tests/process/interchange/test_import_without_key.py`.
