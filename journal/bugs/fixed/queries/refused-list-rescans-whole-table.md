# A refused list made a join read its whole inner table for each row

**Found by.** The independent check of the fixes to storage.

**How it showed.** Under a memory limit of 256 MiB, a key join with a list of 300,000 integers took over 25 s instead of
1 s.

**Cause.** The [fallback for plans that a server refuses](../memory/scan-plans-exceed-memory-limit.md) dropped every
condition, and each repetition of the scan translated and sent the refused list again.

**Fix.** The fallback keeps the small conjuncts. That alone left the case above 25 s, because batched lookups still
carried the list and failed. A scan now remembers the length of a refused list, and its translator treats lists of that
length as unsupported. So every kind of request leaves them to the gateway, and the case takes 0.6 s.

**Cost.** None.

**Test.** `test_a_rejected_list_keeps_the_lookups_of_a_join_batched` in `tests/sql/pushdown/test_scan_plan_memory.py`: 7 requests
for 60 outer rows, and 64 without the fix.
