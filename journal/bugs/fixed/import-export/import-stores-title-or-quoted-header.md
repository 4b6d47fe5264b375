# Import took a title of several cells for the header, and stored a quoted header of one column

**Found by** the review of [two](keyless-import-takes-title-for-header.md) [fixes](import-guesses-dates-and-stores-header.md).

**Symptom.** With `--create` and no key, `Bus stops,Europe` named the columns, and the real header became a row. In a file of one column, a concatenated file's quoted header became a row.

**Cause.** Both files also have a reading as plain data, which import chose silently.

**Fix.** Each is now an error that names its option.

- One of the next three rows may be the header if it has a name in every cell, and either follows an empty line or stands above a column of typed values. `N/A` and the like are no names.
- With one column, every spelling of the row is also some concatenation. So an export now writes such rows last, where the other reading needs an empty second file, and import accepts them only there.
  It reads such a file once more to find where they begin. A first version looked only in the last chunk, and rejected a longer run.

**Cost.** A file whose first row has a word in a column of numbers, and no number or date, needs `--header-line 1`. An earlier export of one column with a row that equals its name needs `--repeated-header data`.
A title directly above a table of only text is the same file as one without a title, and [still names the columns](../../open/title-above-text-names-columns.md).

**Test.** `test_a_title_of_several_cells_needs_an_option` and the next test in `tests/process/interchange/test_import_without_key.py`.
