# A table that was read or loaded had no lease

**Found by.** The independent check of reported bugs.

**How it showed.** 72000 in a long recursive query, and after COPY FROM under REPEATABLE READ.

**Cause.** The first has the cause of [rescan-of-single-scan-is-not-leased](rescan-of-single-scan-is-not-leased.md).
COPY FROM starts no executor, which is where tables were leased.

**Fix.** COPY FROM takes the transaction's snapshot, as in PostgreSQL, and leases it for the locked tables.

**Cost.** One round trip if COPY is the first statement under REPEATABLE READ.

**Test.** `tests/sql/read/test_function_snapshots.py`.
