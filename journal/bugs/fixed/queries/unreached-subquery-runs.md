# A subquery ran although no row reached it

**Found by.** The independent check of queries.

**How it showed.** `status ~ '^late' AND weight > (SELECT 1000 / count(*) ...)` raised 22012 without a late row.

**Cause.** Only pushed conditions guarded the probe that decides whether a subquery runs.

**Fix.** A condition with a subquery stays in the gateway if a local condition precedes it. A key condition is still
pushed, as an index scan would use it.

**Cost.** Such a condition no longer reduces the rows that the servers send.

**Test.** `tests/sql/read/test_query_structure.py`.
