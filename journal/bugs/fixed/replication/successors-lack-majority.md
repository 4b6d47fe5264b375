# The successors of a split lacked a majority

**Found by.** Reading the code while [designing splits](../../../design/tablet-splits.md).

**Symptom.** A tablet with two replicas was split as its replication factor fell to 1. It then served nothing until `nyala recover`.

**Cause.** The removal reached the parent's leader after the split had closed it. The removed voter deleted the parent before it had applied that entry, so it never created the successors.
A server without a replica votes only for a candidate that has an entry.

**Fix.** The masters tell such a server to vote for an empty log. The leader then sends it a copy.

| Rejected | Why |
|---|---|
| Every server votes for an empty log | A voter that is about to create the successor would get a copy instead. The masters also rely on a half-created tablet electing no leader when they drop it |
| A closed parent rejects membership changes | The change can be appended before the split is applied |
| Keep the removed replica until the successors run | Its leader no longer tells it that the split has committed |

**Test.** `successors_elect_a_leader_after_one_of_two_voters_has_lost_the_parent` in `tests/scenario/client/split_test.cc`.
