# Chained unions ignored the statement timeout

**Found by.** The independent check of queries.

The cause, fix and test are those of [stage planning](many-subqueries-hang-uninterruptibly.md).
