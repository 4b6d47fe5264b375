# The fence did not cross a broken link

**Found by:** the independent check of the replication fixes, as a sibling of [stalled DDL](broken-link-delays-every-ddl.md).

**Symptom:** A gateway was killed, a tablet server could connect to no master, and the leading master could not connect to it.
DDL failed with 40003, although the other masters reached that server.

**Cause:** `GatewayRegistry` sent the fence only directly.

**Fix:** It uses the relays of the masters' commands.

**Cost:** None.

**Test:** `test_another_master_relays_the_fence` in `tests/sql/gateway/test_probe_servers.py`.
`ddl_waits_for_a_server_that_a_gateway_without_tablets_asks` needs a server that the fence cannot reach, so it now also cuts that server off from the relays.
