# DDL that waited for a tablet evicted its own gateway

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** `ADD COLUMN` waited 60 s for an unavailable tablet. Other DDL meanwhile made the masters evict the healthy
gateway, which refused all statements for 45 s.

**Cause:** The committing session holds the gateway's DDL lock, and the worker reported no progress while it waited for
that.

**Fix:** The worker reports progress then. It keeps its short attempts in this case, because the commit may need it to
fetch a new generation. The first version reported nothing: the interval of 1 s began anew with every attempt of 200 ms.

**Cost:** Other DDL waits for the slow statement, and fails with 40003 if that takes too long.

**Test:** `tests/sql/ddl/test_replay_availability.py`.
