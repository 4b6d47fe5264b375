# A test of query plans failed now and then

**Found by.** A run of the SQL tests on a busy machine. It also fails on 0.3.0.

**How it showed.** `test_few_rows_reach_the_gateway` received 15,745 rows instead of at most 1,600.

**Cause.** The planner takes row counts from the masters, some seconds after a load, as the manual says. The fixture did
not wait for them, and passed only because the tests before it took that long.

**Fix.** The fixture waits until the estimate has arrived. The assertions are unchanged.

**Cost.** None.

**Test.** `tests/sql/read/test_read_plans.py`.
