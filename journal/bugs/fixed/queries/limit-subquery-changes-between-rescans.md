# A repeated subquery with a LIMIT selected other rows each time

**Found by.** The independent check of queries.

**How it showed.** `(SELECT id FROM trucks LIMIT 5)` on the inner side of a nested loop gave 10 or 15 distinct rows in
one statement. OFFSET, ties, `row_number`, DISTINCT ON and `array_agg` depend on the order too.

**Cause.** PostgreSQL assumes that a rescan repeats the order of its rows. A NyalaScan returns them as the servers
respond.

**Fix.** A pass over the finished plan puts NyalaRewind and Materialize above each order-dependent node that can be
repeated with unchanged parameters. Materialize alone does not suffice: in a correlated subquery it stores nothing. The
first version missed an Agg into which PostgreSQL had moved a correlated condition; there the scan itself is now
retained. Subqueries with a volatile function, and scans whose own parameters change, still run anew.

**Cost.** The retained rows take `work_mem`, and then a temporary file.

**Test.** `tests/sql/read/test_query_structure.py`.
