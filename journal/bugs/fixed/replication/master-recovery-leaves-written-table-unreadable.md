# The recovery of the masters left a written table unreadable

**Found by:** the independent check of operations.

**Symptom:** The surviving master had missed a transaction with DDL and a write. Every query of the written table then waited
10 s and failed with 40001.

**Cause:** The tablet reports a commit timestamp that no entry of the recovered log has, and gateways waited for it.

**Fix:** After half a second, the statement asks the masters for the end of the log. If its gateway has applied all of it,
the entry is lost, and the gateway stops waiting for it. The proposal was to record a timestamp in the recovery, which would
not have helped a cluster that was recovered before the upgrade.

**Test:** `tests/process/cluster/test_recovered_catalog.py`.
