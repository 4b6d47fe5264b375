# Masters of two releases computed different consumers

**Found by** the lead developer, in a reading of the exceptions in `docs/internals/versions.md`.

**Symptom.** At cluster version 5, masters of 0.6.0 [invalidated the consumers](consumer-misses-deletion-after-master-recovery.md) when they applied a recovery, and those of 0.5.0 did not.
Whether a consumer had to reload then depended on the leader, also after the finalization, and a checkpoint from a master of 0.5.0 erased the flag. Clients of 0.5.0 ignored it.

**Cause.** The result of two kinds of entries had changed without a gate.

**Fix.** Those entries set the flag only from version 6 on. Before it, the leader first logs an ordinary update of each consumer, with the flag and a new revision.
0.5.0 keeps the flag as an unknown field, in its masters and in the records that its clients copy. The recovery is logged only once no valid consumer remains, so a crash omits none.
A leader of 0.6.0 also rejects the update with which a client of 0.5.0 opens a new batch of such a consumer.

Two encodings were rejected without code. A comparison with the catalog's count of recoveries would have invalidated the consumers that 0.5.0 had created after an earlier recovery.
Moving the position to an expired timestamp would have falsified `list_consumers`.

**Cost.** One entry per consumer at such a recovery. A recovery that a master of 0.5.0 leads invalidates no consumer, as in that release, even if its followers run 0.6.0.

**Test.** `recoveries_store_nothing_new_below_cluster_version_6` in `src/master/catalog/catalog_test.cc`, and the tests of consumers in `tests/scenario/client/version_gate_test.cc`.
