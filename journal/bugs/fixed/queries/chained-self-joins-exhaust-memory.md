# Chained self-joins of `WITH` queries took exponential time and memory to plan

**Found by:** timing the cancellation of 31 kinds of very large statements.

**Symptom:** With 40 steps, the translation into a distributed query allocated gigabytes, and the search for a recursion below a lookup ignored `statement_timeout`.

**Cause:** Each join doubled the unused columns, and the search visited a `WITH` query once for each path to it.

**Fix:** A join of more than 65,536 columns is not distributed, the search visits each query once, and every walk of a plan checks for interrupts. The longest remaining delays, about 3 s for 8,000 aggregates or 800 windows, are the same on PostgreSQL's own tables.

**Cost:** None.

**Test:** `test_chained_self_joins_are_planned_in_polynomial_time`.
