# A write ignores another block's upsert that has returned

**Found by** the independent check of suspected bugs.

**Symptom.** A block upserts a value of 100 over 0, and stays open. Another adds 5 and is told 5, where PostgreSQL waits and returns 105. The first block still
commits. If the increment commits too, the row ends as 100 instead of 105. The result equals a serial order in which the first block comes last.

**Cause.** No tablet knows of an open block's upsert, and its commit [checks no marks](../fixed/transactions/rolled-back-write-shows-earlier-value.md) unless a read has followed it.

**Options.** One of the two transactions must wait or fail, and each way breaks another guarantee.

| Option | Result |
|---|---|
| The upsert's commit checks marks | Built. It fixes the increment that is rolled back, but blocks of upserts then got 40001 in five history tests with a minority fault, which allow no failed request, and in `test_independent_writes_do_not_conflict`. It also misses the increment that commits, whose marks are removed |
| It checks that its rows are unchanged | Not built. Overlapping batches of upserts would fail each other |
| The upsert leaves a record, and the later write waits or fails | Not built. It needs a replicated write per statement. If the record expires, its idle owner must fail. If it does not, an idle or dead client locks the row |

**Test.** The expected failures in `tests/known_bugs/test_write_ignores_returned_upsert.py`.
