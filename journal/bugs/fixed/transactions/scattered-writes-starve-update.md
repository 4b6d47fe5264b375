# Writes of random rows starved an UPDATE with a subquery

**Found by.** The independent check of the fixes. [One of them](conflicting-update-reports-no-row.md) caused it.

**How it showed.** 55P03 after 30 s, instead of a commit in the second attempt.

**Cause.** A marked attempt reserved only the keys that had conflicted.

**Fix.** It sends all of its writes with the failing checks, which reserves every key.

**Cost.** None.

**Test.** `test_scattered_writes_do_not_starve_an_update` in `tests/sql/transaction/test_repeated_statements.py`.
