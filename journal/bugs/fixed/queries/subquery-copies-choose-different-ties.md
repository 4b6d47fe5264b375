# The copies of a distributed subquery chose different rows among ties

**Symptom:** in `SELECT v FROM (SELECT (SELECT x ... LIMIT 1) v FROM ...) s WHERE v <> v`, the condition was true for some rows. That needed enough rows for several workers.

**Cause:** the planner copies the subquery for each reference to `v`. In PostgreSQL the copies see their rows in one order. On the servers, the order depends on the threads.

**Fix:** a correlated limit breaks ties by the values that it returns. Breaking them by the primary key would read more columns, and rows of an aggregation have none.
Floating-point sums can still differ between copies.

**Test:** `test_copies_of_a_subquery_choose_the_same_row_among_ties`.
