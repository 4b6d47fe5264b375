# Very large definitions evict a slow gateway

**Found by.** A run of the SQL tests under AddressSanitizer, at low priority on a busy machine.

**How it showed.** The fifteenth of 18 tables with a default of 7 MB got 40001, after the master had evicted the only
gateway for lagging.

**Cause.** Between two polls of the DDL log, the catalog worker fetched all definitions, here 120 MB, and then up to 16
tables again for their routes. The masters heard nothing from it meanwhile. They also counted the time in which they were
busy themselves as its silence.

**Fix.** The list has only IDs and schema versions. The worker refreshes routes for at most 200 ms per poll, and reports its
progress between tables. A master subtracts its own stalls from every gateway's silence.

Routes are now refreshed oldest first. In the order of names, the later tables of a large catalog never had their turn.

**Cost.** None.

**Test.** `test_the_definitions_of_all_tables_are_limited` in `tests/sql/ddl/test_ddl_log_size.py` repeats no statement any
more. The eviction needs a slow machine, so it also bounds the worker's memory, which was 351 MB.
`a_pause_of_the_master_evicts_no_gateway` is in `tests/scenario/master/gateway_fence_test.cc`.
