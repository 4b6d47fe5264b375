# Decommissioned servers of a dead gateway blocked all DDL

**Found by:** the second independent check of operations. The cause was never released.

**Symptom:** A gateway died in a cluster without tables. All servers were then decommissioned while they ran, and stopped. All DDL
failed with 40003.

**Cause:** DDL needs the fence on [one of the servers that such a gateway asks](../ddl/gateway-without-tablets-admits-dropped-role.md),
unless all are declared lost. Decommissioning declares that only for a server that is already down.

**Fix:** A silent gateway is evicted as soon as one of those servers is being decommissioned, so that the fence reaches it. If it stops before that, a refused connection
counts as its loss for the fence alone, as it would for a repeated `nyala server decommission`. Silence still does not, since the server may be cut off.

At first one refusal sufficed, so DDL was acknowledged while a running server behind a rejecting link lacked the fence. It now takes 12 in a row, which is 3 s
and outlasts the search for a relay (`a_decommissioned_server_behind_a_rejecting_link_gets_the_fence`). A decommissioned server that a firewall hides from every relay
still counts as stopped.

**Cost:** A gateway without tables that is cut off from the masters stops serving when one of its servers is decommissioned.

**Test:** `ddl_does_not_wait_for_a_decommissioned_server_that_has_stopped` in `tests/scenario/master/gateway_fence_test.cc`.
