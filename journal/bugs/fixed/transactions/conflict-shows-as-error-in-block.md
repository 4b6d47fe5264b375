# In a transaction block, a conflict showed as a function's own error

**Found by.** The independent check of clients and connectors, beside [the duplicate keys](conflict-surfaces-as-unique-violation.md).

**How it showed.** A block updated a parent row, and a function's `ASSERT` then failed on children that PostgreSQL's lock
would have kept out. The client saw no reason to retry.

**Cause.** Only the commit evaluated the checks.

**Fix.** If a statement that has read rows raises an error, the gateway predicts the commit. The tablets evaluate the
version checks, and the gateway the rest, on the latest rows. A conflict replaces the error, which becomes its detail. The
coarser test of autocommit statements was rejected: after a blind increment of a hot row, a real error would have become
40001 in every retry. Sending the commit with a decider that aborts would upload all rows and lock them.

**Cost.** Each such error reads all written rows, at about 12 µs each on a loaded machine. A transaction of 5,000 updates
in savepoints, of which 1,000 violate a `CHECK`, took 32 s instead of 2.5 s, and the time was quadratic. So errors in
savepoints [at first stopped being examined](../../open/differences-from-postgresql.md) after 50,000 rows. Failing plain inserts cause no prediction.

**Test.** `test_an_error_of_a_conflict_in_a_block_is_40001` and the next in `tests/sql/transaction/test_rolled_back_locks.py`.
