# DDL fails while a gateway and the majority of a tablet are missing

**Found by:** a review of the limits in the manual.

**Symptom:** DDL is committed, and fails with 40003 after 30 s. The missing gateway may go on serving the older catalog.

**Cause:** DDL is acknowledged once every tablet refuses the missing gateway, and a tablet without a majority cannot show
that.

**No fix is possible:** The gateway and that majority may be running on the other side of a partition. To them, this is
exactly an outage of all masters and of one replica, during which they must keep reading and writing. So they serve the older
catalog, and the masters, to which the partition looks like two crashes, cannot acknowledge the DDL. Only giving up one of
the two promises would change that.

| Option | Result |
|---|---|
| Gateways hold a lease from the masters | Every gateway stops while the masters are down, and correctness depends on clocks |
| Wait only for the tablets of the tables that the DDL names | Any tablet can confirm a login or a statement |
| A gateway that starts in the directory of a killed one ends its registration | Helps only that case. A copy of the directory would end the registration of a running gateway |

The outcome is reported truthfully, and the DDL takes effect on all other gateways at once. It is in force once the majority
returns or is recovered.

**Test:** `tests/known_bugs/test_ddl_needs_tablets_without_gateway.py`, which is expected to fail.
