# Planning a long filter ignored cancellation

**Found by.** The independent review of the code.

**How it showed.** `count(*)` with 20,000 OR terms took 28 to 40 s under `statement_timeout = 1s`.

**Cause.** A filter too large to push made each term a group key, in quadratic time, and no planner code checked for
interrupts.

**Fix.** The search ends at 832 keys, and `is_runtime_value`, which every translation calls for each node, checks for
interrupts.

**Cost.** A query with more keys aggregates in the gateway.

**Test.** `tests/sql/read/test_query_limits.py`, which compares CPU time.
