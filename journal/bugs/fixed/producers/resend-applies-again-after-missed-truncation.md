# A resend applied after a truncation that recovered masters had missed

**Found by.** The author of [the fix for lost replicas](resend-applies-again-after-recovered-truncation.md), by reading. A second reader reproduced it, also with a rewrite.

**Symptom.** A producer sent an increment, and the survivor missed a `TRUNCATE` or `SET NOT NULL`. After the recovery, the resend applied.

**Cause.** The removed tablets had saved their producers' records in the lost part of the catalog.

**Fix.** Each adopted range counts as one whose records are lost, so writes with a client ID have an unknown outcome for 7 days, or until `nyala recover --accept-resends`. Until the adoption, the masters answer no lookup for that table.

The survivor can also have the truncation, and lack only its records. A sweep in the simulation found 36 ms in which the loss of the masters then let the resend apply: the replicas had dropped the tablet, and its ID was not yet retired.
Ten coarser delays had all missed it. So the recovery also counts the records of every unfinished drop as lost.
One delay still failed: the recovered master had finished the drop on a first heartbeat, before it recorded its recovery. It now runs no reconciliation pass until then.

[A missed addition and drop of a range](resend-applies-again-after-missed-range-drop.md) was fixed later.

**Cost.** New client IDs are blocked too. So are the producers of a range that was only added, because the masters cannot tell that it was never truncated.

**Test.** `test_a_resend_has_no_effect_after_a_missed_replacement` in `tests/process/cluster/test_recovered_catalog.py`, and `MissedRecordsTest` in `tests/scenario/client/removed_records_test.cc`.
