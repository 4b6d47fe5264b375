# A slow `CREATE TABLE` evicted its own gateway

**Found by:** the independent check under stress.

**Symptom:** From the 17th second of creating 10,000 tablets, the gateway refused all statements and logins.

**Cause:** The worker could not pass the gateway's own entry while its session held the DDL lock.

**Fix:** See [the same bug with an unavailable tablet](waiting-ddl-evicts-own-gateway.md).

**Test:** `tests/sql/ddl/test_replay_availability.py`, which prolongs the commit with a dead server instead of thousands of
tablets.
