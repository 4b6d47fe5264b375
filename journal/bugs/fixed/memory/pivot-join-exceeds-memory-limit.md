# A pivot over a join exceeded the memory limit

**Found by** the independent check of queries. 24 aggregates with a `FILTER` on a joined column took
every server to 770 MiB under a limit of 256 MiB.

**Cause.** The plan has a copy of the lookup table for each use, and plans were not counted.

**Fix.** That of [scan plans](scan-plans-exceed-memory-limit.md). The same report has `DISTINCT
ON` with 600,000 groups, which was not run again.

**Cost and limits.** The copies remain, so PostgreSQL evaluates such a query unless the servers have
the memory.

**Test.** `test_pivot_over_join` in `tests/sql/pushdown/test_scan_plan_memory.py`.
