# A write ignores another block's upsert that has returned

**Found by** the independent check of suspected bugs.

**Symptom.** A block upserts a value of 100 over 0, and stays open. Another adds 5 and is told 5, where PostgreSQL waits and returns 105. The first block still
commits. If the increment commits too, the row ends as 100 instead of 105. The result equals a serial order in which the first block comes last.

**Cause.** No tablet knows of an open block's upsert, and its commit [checks no marks](../fixed/transactions/rolled-back-write-shows-earlier-value.md) unless a read has followed it.

**Options.** One of the two transactions must wait or fail, and each way breaks another guarantee.

| Option | Result |
|---|---|
| The upsert's commit checks marks | Built. It fixes the increment that is rolled back, but blocks of upserts then got 40001 in five history tests with a minority fault, which allow no failed request, and in `test_independent_writes_do_not_conflict`. It also misses the increment that commits, whose marks are removed |
| The same, but a `REPEATABLE READ` upsert without `WHERE` marks only its key's existence | Built. Its marks of values had caused the failures above: all 12 history tests with a minority fault now passed, and the increment that is rolled back was fixed. But a block of upserts still got 40001 beside any open block that had read one of its rows for a write, so `test_independent_writes_do_not_conflict` failed. Batch writers rely on that promise, and do not retry. The increment that commits stayed wrong |
| It checks that its rows are unchanged | Not built. Overlapping batches of upserts would fail each other |
| The upsert leaves a record, and the later write waits or fails | Not built. It needs a replicated write per statement. If the record expires, its idle owner must fail. If it does not, an idle or dead client locks the row |

**No fix keeps all promises.** Let the first block stay idle after its upsert. The increment must end, because an idle client locks no row, and it must also succeed when it is repeated.
It cannot return 105, since the block may roll back. So it returns 5, and the block must then fail or differ from PostgreSQL. But upserts without `WHERE` are promised not to conflict.
For the increment that commits, the history tests show the same: they run `RETURNING` beside blocks of upserts on the same keys, and allow neither to fail.
A complete fix therefore needs row locks that outlast an idle client.

**Test.** The expected failures in `tests/known_bugs/test_write_ignores_returned_upsert.py`.
