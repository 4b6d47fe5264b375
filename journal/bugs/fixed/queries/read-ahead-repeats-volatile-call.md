# Reading ahead repeated a volatile call

**Found by.** The independent check of clients and connectors.

**How it showed.** A subquery in a select list or in VALUES with `pg_try_advisory_lock(id) ... LIMIT 1` took 256 locks.
A recursive query below a LIMIT overflowed.

**Cause.** `can_read_ahead` ignored the whole select list, including the conditions of its subqueries.

**Fix.** A volatile function in any subquery prevents reading ahead. A statement with a LIMIT does not read ahead in a
recursive query.

**Cost.** Those statements send one request per outer row until reading all keys is cheaper.

**Test.** `tests/sql/read/test_query_structure.py`.
