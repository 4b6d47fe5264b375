# A drop without a reservation deletes a write that PostgreSQL would store elsewhere

**Found by** a tester, by reading, and by the fixer of [a related case](drop-after-missed-reservation-deletes-write.md).

Another gateway writes between a block's drop and its commit. The result equals the serial order with the write first, but PostgreSQL runs the write after the commit.

| Symptom | Cause | Why the tablets could not check it |
|---|---|---|
| After `DROP COLUMN`, an `INSERT` without a column list stores a value in the dropped column instead of the next one | The commit is unchecked if the tablets missed the reservation for 5 s. By reading, so it is while a server is full before cluster version 6 | The check needs the tablets' votes, so no block could drop a column of an unavailable or full table. No code was tried |
| A block drops over 64 tables. A write to one of the later ones is deleted, although its `search_path` has another table of that name | Only 64 tables are reserved, and the drop of another is checked only if its name is reused in its schema | Those writers do not wait, so a checked drop of a tenant's schema would always fail beside them. No code was tried |

**Fix.** The block takes [a lock on the other gateways](../../../design/remote-locks.md), for which the write waits.

**Test.** `tests/sql/ddl/test_remote_locks.py`.
