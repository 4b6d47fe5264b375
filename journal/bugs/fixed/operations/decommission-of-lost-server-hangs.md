# Decommissioning the lost server of a sole replica never returned

**Found by.** The independent check of the operator's tools.

**Symptom.** The command waited for the `DROP TABLE` that the manual puts after it.

**Cause.** It waited for replicas to move, which takes a leader.

**Fix.** It ends once the server has failed and one of its tablets has no majority, and says what to do. It then succeeds only with
`--accept-data-loss`, because a script may wipe a server after a success.

**Cost.** None.

**Test.** `test_decommissioning_a_lost_single_replica_returns` in `tests/process/cluster/test_unresponsive_servers.py`.
