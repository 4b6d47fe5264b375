# A transaction with DDL and writes got 40001 with nothing concurrent

**Found by:** the independent checks, once and without a script. Random transactions that ran one at a time on two gateways
repeated it in 3 of 1,263.

**Symptom:** Within a second after another gateway's `TRUNCATE`, a transaction with DDL and a blind write of that table failed
with 40001.

**Cause:** A truncation reaches other gateways only as a change of routes. An ordinary commit is refused by the old tablets and
sent again, but one with DDL is sent only once.

**Fix:** A commit with DDL first fetches the routes of the tables that it writes.

**Cost:** One master call per written table of such a commit.

**Test:** `tests/sql/ddl/test_ddl_with_stale_routes.py`.
