# Very large definitions evict a slow gateway

**Found by.** A run of the SQL tests under AddressSanitizer, at low priority on a busy machine.

**How it showed.** The fifteenth of 18 tables with a default of 7 MB got 40001, after the master had evicted the only
gateway for lagging.

**Cause.** Probably the catalog worker, which lists all definitions every few seconds and reports no progress meanwhile.
This was not traced.

**Fix.** **Open**, and not yet attempted. The refusal has no effect and the gateway catches up, so the test of the size
limit repeats such a statement.

**Cost.** None.

**Test.** `tests/known_bugs/test_large_definitions_evict_slow_gateway.py`, which fails only on a slow machine.
