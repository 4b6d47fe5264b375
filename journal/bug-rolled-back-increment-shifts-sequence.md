# A rolled-back increment shifted a sequence

**Found by.** The independent check of the late fixes to DDL.

**How it showed.** After `ALTER SEQUENCE ... INCREMENT 1`, `nextval` and a rollback, a sequence of odd numbers gave even
ones. After `setval`, a negative increment in a rolled-back savepoint still repeated values.

**Cause.** The first fix checked only the direction, and only against the committed increment.

**Fix.** `nextval` must move the counter by whole steps of every increment that a rollback could restore.

**Cost.** A transaction that lowers an increment and then calls `nextval` can get 0A000.

**Test.** `tests/sql/test_rolled_back_increments.py`.

**Still open.** A `nextval` under rolled-back bounds can exhaust the sequence until `setval`
(`tests/known_bugs/test_rolled_back_bounds_exhaust_sequence.py`). Refusing it would also refuse a migration that widens an exhausted sequence and uses it.
