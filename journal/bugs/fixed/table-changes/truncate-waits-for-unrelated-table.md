# `TRUNCATE` waited for a tablet of another table

**Found by:** the independent check of the core.

**Symptom:** A transaction had written two tables, and the only replica of one went down. `TRUNCATE` of the other then failed
with 40003, and left it unavailable.

**Cause:** A removed tablet is deleted only after the other participants have confirmed its commits, and the masters knew no
fence but the deletion.

**Fix:** A tablet that has been closed for 2 s, and has no undecided transaction, reports that. The masters then count it as
fenced, and keep its record until it can be deleted.

**Cost:** Its space is freed only when the other tablet returns.

**Test:** `a_truncation_does_not_wait_for_the_other_tables_of_earlier_commits` in `tests/scenario/master/ddl_enforcement_test.cc`.
