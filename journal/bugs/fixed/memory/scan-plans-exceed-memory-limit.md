# Scan plans exceeded the memory limit

**Found by** the independent stress check. 32 concurrent pushed joins took 2 GiB under a limit of
512 MiB, and one list of 2 million integers 714 MiB.

**Cause.** A server decoded and compiled a plan before any reservation, and never counted its
constants, keys or lookup tables. The cross product of key lists was limited by count only.

**Fix.** `estimate_plan_bytes` reads a large plan without keeping its values. The read waits for
that much of the reads' share before it decodes, and gets `LIMIT_EXCEEDED` above 3/8 of the limit.
Aggregations already fell back to PostgreSQL on that error; row scans now do too. Cross products are
limited to 8 MiB. Counting in the allocator, as proposed, would slow every allocation and need
exceptions.

**Cost and limits.** A plan above 16 KiB is read twice. Under a small limit, large joins run one
after another or in PostgreSQL, and a native scan with too many keys is refused.

**Test.** `tests/sql/pushdown/test_scan_plan_memory.py`.
