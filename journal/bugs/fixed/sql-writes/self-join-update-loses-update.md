# An update that read its own table lost a concurrent update

**Found by.** The independent check of the last fixes, as a gap in the manual.

**How it showed.** Sessions ran `UPDATE t SET value = u.value + 1 FROM t u WHERE u.id = t.id` in autocommit, and the sum
fell short. PostgreSQL's `READ COMMITTED` does the same, but the manual says that no concurrent update is lost.

**Cause.** An autocommit statement wrote blindly. A block compared the replaced values only from its own read of the row
on, which is later than the snapshot of the join.

**Fix.** Once a statement whose assigned values can stem from a read has read its table under its own snapshot, it uses
compare-and-set. A replaced value must equal that of the snapshot. That covers subqueries, `WITH`, `STABLE` functions and
upserts. The first version also covered constants and `DELETE`. The independent check of storage starved it with a slow
subquery that picked another hot row in each attempt, so those now write as PostgreSQL does.
So does a statement that reads none of the columns which it assigns, after the check of that repair starved it too.

**Cost.** Such an update of 500,000 rows took 3.6 s instead of 0.5 s in autocommit, and 3.8 s instead of 2.6 s in a
block, which also gets 40001 more often. Such an upsert needs all tablets of its table. `nyala.atomic_commit = off`
keeps the blind write. One that computes its values and also picks a newly written row in each attempt can get 55P03.

**Test.** `tests/sql/write/test_self_reading_writes.py`.
