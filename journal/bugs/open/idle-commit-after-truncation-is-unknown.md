# An idle client's commit is unknown after a truncation and a restart

**Found by.** The history of seed 80813, at d07a2691.

**Symptom.** A native client was idle while a range was dropped and a tablet server restarted. Its next transaction on one tablet failed with `OUTCOME_UNKNOWN`
after 75 ms. A truncation gives the same, and the row is absent afterwards. With only the truncation or only the restart, the commit succeeds.

**Cause.** By reading: the client sends the commit on its broken connection, which makes the call ambiguous. Its retry finds the tablet removed, and
`TransactionCoordinator::resolve_execution` can resolve that only for a split.

**Not attempted.** A blocking client could poll its connections before it sends. That leaves the case of a connection that breaks without a notice.

**Test.** `tests/known_bugs/test_idle_commit_after_truncation_is_unknown.py`.
