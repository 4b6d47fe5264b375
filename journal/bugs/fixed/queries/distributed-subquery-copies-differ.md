# Copies of an uncorrelated distributed subquery differed

**Found by.** The independent check of queries.

The cause, fix, cost and test are those of [the repeated subquery](latest-row-subquery-loses-rows.md).
