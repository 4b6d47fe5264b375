# An error undoes setval

**Found by** the independent check of suspected bugs.

**Symptom.** After `SELECT setval('s', 5000); SELECT repeat('ab', 2000000000)`, `nextval` returned 1. PostgreSQL raises the same error and returns 5001.

**Cause.** The [rollback keeps `setval`](rollback-undoes-setval.md) unless the cluster has caused it, and judged that by the SQLSTATE's class alone. It then dropped forward moves too.

**Fix.** An error from one of PostgreSQL's own source files is no failure of the cluster. After a real one, the rollback locks the sequence, discards all blocks and stores
the later of the counter and the `setval`. So no value is repeated, and none that `setval` has declared as used is returned. A statement that is retried skips this, because it calls `setval` again.

A backward move is still undone after an error that only Nyala raises. PostgreSQL would have committed the `DELETE` before it, so keeping it would repeat the values of the rows that came back.
Without the masters, or when the gateway ends the session, nothing can be stored.

**Cost.** Such a rollback takes up to five calls of the masters, and waits 2 s if they are unreachable.

**Test.** `tests/sql/ddl/test_rolled_back_setval.py`.
