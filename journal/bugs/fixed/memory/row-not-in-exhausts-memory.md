# NOT IN of key rows exhausted the machine's memory

**Found by.** The independent check of clients and connectors.

**How it showed.** `(a, b) NOT IN (...)` on key columns with 20 rows took every tablet server to five times its memory
limit. With 200 rows the backend grew to 107 GiB and was killed.

**Cause.** Each `a <> x OR b <> y` doubled the key conjunctions. The bound applied to one intersection at a time and was
relative to its operands, so a doubling always passed it.

**Fix.** All intersections of a filter share one budget, which is linear in the filter's size. `<>` no longer counts as
a constraint. That alone would have left `(a > x OR b > y) AND ...`.

**Cost.** The fixed part of the budget is 131,072 interval visits instead of a million. A filter beyond it scans more
keys.

**Test.** `tests/sql/read/test_query_limits.py`.
