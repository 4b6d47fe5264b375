# A write that a savepoint rolled back caused no conflict

**Found by.** A reading of the fixes to row locks.

**How it showed.** Transaction A wrote a row and ran a query. B wrote that row in a savepoint, rolled it back and
committed. In PostgreSQL B would have waited for A, but both committed. In a second form, found while fixing the first,
two reads disagreed although a write before them should have locked others out. The error rolled the write and its checks
back, and the `EXCEPTION` handler committed its own rows.

**Cause.** A rollback discarded the operations and their checks.

**Fix.** The rollback keeps the keys, or the file positions of spilled batches. If that fails, the commit gives 40001. The
commit locks those rows; the lock of an absent row counts as an insertion and a deletion. If the subtransaction read at
several timestamps after a write, the commit also confirms from the tablets' history that nobody wrote the rows in between.
Without that history, it requires that nobody has written them since. The first version always required that. The
independent check of storage showed that it failed a block which waits for another's write and tries again, and that its
checks could exceed the row limit. It also took a later `TRUNCATE` of a table with only rolled-back writes for a conflict.

The check of that repair found more: each write now counts only from its own read on,
and without history a row that the transaction cannot have inserted must still exist. So a concurrent `TRUNCATE`
gives 40001 after several such reads, whether or not they disagreed.

**Cost.** A commit sends its rolled-back keys, 0.65 s for a million, and needs their tablets. Both sides get 40001 more
often. Locks beyond the transaction's size limit are left out, and so are tables that DDL is changing.
The remaining case [was fixed by row marks](rolled-back-write-shows-earlier-value.md).

**Test.** `tests/sql/transaction/test_rolled_back_locks.py`.
