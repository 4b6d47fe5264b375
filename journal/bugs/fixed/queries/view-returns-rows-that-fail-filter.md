# A view returned rows that failed its filter

**Found by.** The independent check of queries.

The cause, fix, cost and test are those of [the repeated subquery](latest-row-subquery-loses-rows.md).
