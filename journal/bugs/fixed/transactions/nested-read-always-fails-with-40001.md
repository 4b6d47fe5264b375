# A query in a constraint always failed with 40001

**Found by.** The independent check of queries.

**How it showed.** INSERT ... SELECT into a table whose CHECK reads another table gave SNAPSHOT_NOT_CONFIRMED every
time, as did `query_to_xml` beside a scan.

**Cause.** A snapshot covered all tables only if the plan depended on a user-defined function. Plans list neither
built-in functions nor those of constraints.

**Fix.** The planner marks a statement if it, its CHECK constraints or a domain may run a query. Writes to PostgreSQL's
own tables, which can have triggers, always count.

**Cost.** Those statements ask the leaders of all tables.

**Test.** `tests/sql/read/test_function_snapshots.py`.
