# A SQL function crashed its gateway

**Found by:** the independent check that followed up earlier leads.

**Symptom:** `CREATE FUNCTION pg_temp.f() RETURNS SETOF t AS 'SELECT s FROM (SELECT * FROM t) s'` ended in SIGSEGV, and
so ended all sessions. It needed no privilege.

**Cause:** PostgreSQL 18.6 converts a function's result without a parser state, and needs one to expand the whole row of
a subquery. Plain PostgreSQL crashes too, and no fixed build is packaged.

**Fix:** Hooks wrap such a result in a cast to `record` (`sql_function_results.cc`), which the planner removes.
PostgreSQL then refuses the conversion with 42846, and `s::t` still works. Refusing at `CREATE FUNCTION` would not have
been enough: with `check_function_bodies = off` the call crashes. Bodies with `BEGIN ATOMIC` pass no parser hook, so
their stored tree is rewritten, which also covers functions in old logs. `ROW(s)`, `RETURNING s` and `OUT` parameters
reach the same code.

**Test:** `tests/sql/read/test_sql_function_results.py`.
