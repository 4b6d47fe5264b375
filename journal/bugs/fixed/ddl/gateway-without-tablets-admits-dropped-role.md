# A gateway without tablets admitted a dropped role

**Found by:** the independent check of earlier leads.

**Symptom:** In a cluster without tables, a gateway and the only tablet server were cut off from the masters, and two servers
joined. `DROP ROLE` succeeded, and the role logged in at that gateway.

**Cause:** Such a gateway asked the servers that it knew, and DDL waited for a majority of the present ones.

**Fix:** The gateway registers up to five servers with the masters before it relies on them, and releases them once it knows
a tablet. After its eviction, DDL waits until one of them has the fence.

With only that, `DROP ROLE` failed with 40003 in the original case, because the fence traveled only in the responses to
heartbeats. That case cuts the connections that the server opens, and not those that it accepts. The leading master now
also calls each server whose heartbeats do not arrive, and the answer has the fence that the server has saved.

If the gateway and its servers are cut off in both directions, DDL still fails with 40003. That looks to them like an outage of all
masters, [during which logins must work](ddl-needs-tablets-without-gateway.md).

**Cost:** If a gateway without tablets and all its servers are down, DDL fails with 40003 until one returns, or all are
replaced or [declared lost](../operations/truncate-skips-decommissioning-servers.md).

**Test:** `tests/sql/gateway/test_probe_servers.py` and `tests/scenario/master/gateway_fence_test.cc`.
