# Inserts and deletions of other keys starved an insert

**Found by.** The independent check of the fixes. [One of them](lock-without-change-is-unnoticed.md) caused it.

**How it showed.** A function that inserted into a busy queue, ran a query and took a second got 55P03.

**Cause.** Once a tablet had forgotten any key, the check of every absent key failed.

**Fix.** A forgotten key causes no conflict.

**Cost.** A narrow part of the earlier bug remained, [until later](forgotten-key-causes-no-conflict.md).

**Test.** `test_an_insert_commits_beside_many_short_lived_rows` in `tests/sql/transaction/test_repeated_statements.py`.
