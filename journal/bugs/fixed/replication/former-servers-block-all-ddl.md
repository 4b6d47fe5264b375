# Former servers blocked all DDL

**Found by:** the independent check of operations.

**Symptom:** After half of the servers that a cluster ever had were dead and repaired, a killed gateway made every DDL
statement fail with 40003.

**Cause:** The fence needed a majority of all server records, for the sake of gateways without tablets.

**Fix:** It needs only [one of the servers that such a gateway has
registered](../ddl/gateway-without-tablets-admits-dropped-role.md). Counting only live servers would have admitted a gateway
that is cut off together with the others.

**Test:** `tests/sql/gateway/test_probe_servers.py` and `tests/scenario/master/gateway_fence_test.cc`.
