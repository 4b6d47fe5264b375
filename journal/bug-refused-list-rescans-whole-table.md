# A refused list made a join read its whole inner table for each row

**Found by.** The independent check of the fixes to storage.

**How it showed.** Under a memory limit of 256 MiB, a key join with a list of 300,000 integers took over 25 s instead of
1 s.

**Cause.** The [fallback for plans that a server refuses](bug-scan-plans-exceed-memory-limit.md) dropped every
condition, and each repetition of the scan sent the refused plan again.

**Fix.** The fallback keeps the small conjuncts, and the scan remembers the refusal.

**Cost.** Such a join sends one request per outer row, and translates the list again for each. **The reported case still
takes over 25 s.**

**Test.** `tests/sql/test_scan_plan_memory.py`.
