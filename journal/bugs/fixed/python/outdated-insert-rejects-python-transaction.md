# An outdated insert rejects a Python transaction

**Found by** the independent check of the native clients.

**Symptom.** `Transaction.insert` of a version below a tombstone raised `RejectedRowError`, where `Table.insert` skips the row.

**Cause.** It always required that its rows apply.

**Fix.** It has `require_applied`, like the other writes. A duplicate key still rejects the commit.

**Cost.** None.

**Test.** `tests/process/python/test_versioned_writes.py`.
