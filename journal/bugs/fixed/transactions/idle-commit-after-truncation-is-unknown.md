# An idle client's commit is unknown after a truncation and a restart

**Found by.** The history of seed 80813, at d07a2691.

**Symptom.** A native client was idle while a range was dropped and a tablet server restarted. Its next transaction on one tablet failed with `OUTCOME_UNKNOWN`
after 75 ms. A truncation gives the same, and the row is absent afterwards. With only the truncation or only the restart, the commit succeeds.

**Cause.** By reading: the client sends the commit on its broken connection, which makes the call ambiguous. Its retry finds the tablet removed, and
`TransactionCoordinator::resolve_execution` can resolve that only for a split.

**Fix.** A blocking client that was idle for 20 ms polls its connections before an operation. A connection that breaks without a notice still gives
an unknown outcome, which is then true for the client.

**Cost.** One poll per operation after a pause.

**Test.** `tests/process/cluster/test_idle_client.py`.
