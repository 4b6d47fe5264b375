# An import wrote to the table or column that a swap had retired

**Found by.** The fourth independent check of the clients.

**Symptom.** During the first pass over a file of 1 MiB or more, another table or column took the name of a small table or of its column. The import succeeded, and its rows were in the retired one.

**Cause.** After the expansion of the table, `expand_table` opened it again by its ID. That handle had the present names, so the client saw no reused one.

**Fix.** The import keeps its handle, and takes only the routes of the split tablets.

An export also opened a table by its ID, after it had resolved the name. It now opens it by name, and an export of changes checks the name after it has chosen its batch. No test forces a swap between those calls.

**Cost.** None.

**Test.** `test_a_swap_before_the_expansion_fails_the_import` in `tests/process/interchange/test_import_after_renames.py`.
