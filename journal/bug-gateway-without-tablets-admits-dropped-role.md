# A gateway without tablets admitted a dropped role

**Found by:** the independent check of earlier leads.

**Symptom:** In a cluster without tables, a gateway and the only tablet server were cut off from the masters, and two servers
joined. `DROP ROLE` succeeded, and the role logged in at that gateway.

**Cause:** Such a gateway asked the servers that it knew, and DDL waited for a majority of the present ones.

**Fix:** The gateway registers up to five servers with the masters before it relies on them, and releases them once it knows
a tablet. After its eviction, DDL waits until one of them has the fence.

In the original case `DROP ROLE` therefore fails with 40003, where the case expected success and a refused login.

**Second review:** The case demands more than is promised, which is that acknowledged DDL is in force. If the gateway and
its server are cut off from all other processes, no design gives both results: that looks to them like an outage of all
masters, during which logins must work. The original case, however, cuts only their connections to the master. Another
process could carry the fence there, so success is possible in principle. The fence travels only in the masters' responses,
and a second path would be a new protocol that gains availability only in a cluster without tables, so it was not built.
The replacement is as strict. It fails on 0.3.0, forbids the acknowledgment while the server lacks the fence, and then
requires an acknowledged statement and a refused login on the gateway that is still cut off.

**Cost:** If a gateway without tablets and all its servers are down, DDL fails with 40003 until one returns, or all are
replaced or [declared lost](bug-truncate-skips-decommissioning-servers.md).

**Test:** `tests/sql/test_probe_servers.py` and `tests/master/gateway_fence_test.cc`.
