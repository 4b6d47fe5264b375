# A rolled-back increment shifted a sequence

**Found by.** The independent check of the late fixes to DDL.

**How it showed.** After `ALTER SEQUENCE ... INCREMENT 1`, `nextval` and a rollback, a sequence of odd numbers gave even
ones. After `setval`, a negative increment in a rolled-back savepoint still repeated values.

**Cause.** The first fix checked only the direction, and only against the committed increment.

**Fix.** `nextval` must move the counter by whole steps of every increment that a rollback could restore.

**Cost.** A transaction that lowers an increment and then calls `nextval` can get 0A000.

**Test.** `tests/sql/ddl/test_rolled_back_increments.py`.

**Bounds.** A reading of that fix found that a `nextval` under rolled-back bounds exhausted the sequence: a raised
`MINVALUE` made it jump past the former maximum, and after a raised `MAXVALUE` its block of 1,000 did. A block now ends
within the former bounds while those have values left, and a jump past them gives 0A000. A migration can still widen a
sequence and use it beyond its former bounds. Near those bounds it reserves smaller blocks until its commit.

**A needless refusal.** A sequence that was created or restarted in the savepoint that altered it also gave 0A000,
although every rollback discards its counter. The check now compares the subtransactions.
