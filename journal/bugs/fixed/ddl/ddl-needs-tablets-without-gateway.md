# DDL fails while a gateway and the majority of a tablet are missing

**Found by:** a review of the limits in the manual.

**Symptom:** DDL is committed, and fails with 40003 after 30 s. The missing gateway may go on serving the older catalog.

**Cause:** DDL is acknowledged once every tablet refuses the missing gateway, and a tablet without a majority cannot show
that.

The masters also went on waiting after the gateway had returned or been restarted. One crash of a gateway thus made all
DDL fail for as long as any tablet had no majority.

**Fix:** The masters record whom they have evicted. DDL needs no fence if each of those has reported that it has applied
the entry. A new registration does not suffice, since the gateway can use its old generation until it has caught up.

A restarted gateway speaks for its predecessor if both have the same directory path, process namespace and boot of the machine,
because its start has then ended the predecessor's processes. That was first rejected for fear of copied directories, but
a copy differs in one of the three. After a reboot, or on another machine, the fence is still needed.

DDL could now return right after an eviction, and `test_values_are_unique_across_gateways_and_failures` failed once: a gateway
without tables had not yet registered its servers for the new generation when the masters were killed. It now does that before
it acknowledges the generation, and DDL waits for the acknowledgment.

**No fix is possible while the gateway stays missing:** The gateway and that majority may be running on the other side of a partition. To them, this is
exactly an outage of all masters and of one replica, during which they must keep reading and writing. So they serve the older
catalog, and the masters, to which the partition looks like two crashes, cannot acknowledge the DDL. Only giving up one of
the two promises would change that.

| Option | Result |
|---|---|
| Gateways hold a lease from the masters | Every gateway stops while the masters are down, and correctness depends on clocks |
| Wait only for the tablets of the tables that the DDL names | Any tablet can confirm a login or a statement |
| Take a refused connection as proof that the gateway is dead | A firewall refuses connections too, and sessions can outlive the process that listens |
| Each statement asks a majority of all servers | Another round trip, and two of three servers are such a majority |

The outcome is reported truthfully, and the DDL takes effect on all other gateways at once. It is in force once the majority
or the gateway returns, or the tablet is recovered.

**Test:** `tests/sql/gateway/test_returned_gateway.py` and `tests/scenario/master/gateway_fence_test.cc`. For the remainder,
`tests/known_bugs/test_ddl_needs_tablets_without_gateway.py` is expected to fail.

## Closed in 0.5.0

The last option above was taken: every statement now asks a majority of the timestamp voters, and the gateway fence is part of their [fence record](../../../design/fence-record.md). The lists of
returned gateways and of probe servers are deleted. Tests: `tests/sql/gateway/test_missing_gateway.py` and `tests/scenario/master/gateway_fence_test.cc`.
