# A plain insert counts a row that a concurrent higher version then outdates

**Found by** the author of [the fix of the count](../fixed/sql-writes/plain-insert-reports-outdated-rows.md).

**Symptom.** A block inserts version 2 of one key into a table with a version column, and counts it. Another session commits version 3 of that key and a second one. The block's insert of the second key counts nothing, and the block commits.
The stored rows are right, but no serial order gives both counts. The same holds between the batches of one `COPY`.

**Cause.** The count stems from a read during the statement, and the commit does not require it.

**No fix keeps what works.** The client has the count before the other write arrives, so only a wait of that write or a failure of the block could keep it true.
Either ends the use for which the option exists: a backfill beside a stream of newer versions, which would give 40001 if the stream wrote any of its keys.

**Workaround.** `RETURNING` or `ON CONFLICT`, whose results the commit requires.

**Test.** `tests/known_bugs/test_count_precedes_higher_version.py`.
