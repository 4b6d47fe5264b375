# A gateway that a test had cut off reached its master

**Found by.** A run of the SQL tests under AddressSanitizer, at low priority on a busy machine.

**How it showed.** `test_cut_off_gateway_serves_until_it_misses_ddl` got 42501, the answer of a gateway that has caught
up, instead of 40001.

**Cause.** A gateway now [learns the masters' addresses](../replication/gateway-sessions-miss-new-masters.md) about a second after
its start. If the test blocked its proxy later than that, the gateway used the direct address.

**Fix.** The fixture keeps the gateway from saving those addresses. The tests are unchanged.

**Cost.** None.

**Test.** `tests/sql/gateway/test_catalog_fence.py`.
