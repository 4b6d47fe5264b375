# A function in RETURNING missed the written row

**Found by:** The independent check of commits.

**Symptom:** `UPDATE ... RETURNING get_value(1)` gave the old value, and the function's own update of the row was lost.

**Cause:** `RETURNING` ran before the row's operation was built.

**Fix:** It runs afterwards, and a statement buffers its finished rows whenever a function is about to use a table. They
carry the statement's command and subtransaction, so the function's rollback keeps them, and an error in buffering them
fails the statement even if the function catches it. The proposal was a read and a chunk for every row of every
statement with a volatile function, which would also have slowed the many functions that use no table. This also removes
the 0A000 for a function that first uses the table at a later row.

**Test:** `test_function_in_returning_sees_the_written_row` in `tests/sql/write/test_write_functions.py`.
