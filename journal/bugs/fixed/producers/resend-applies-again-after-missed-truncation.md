# A resend applied after a truncation that recovered masters had missed

**Found by.** The author of [the fix for lost replicas](resend-applies-again-after-recovered-truncation.md), by reading. A second reader reproduced it, also with a rewrite.

**Symptom.** A producer sent an increment, and the survivor missed a `TRUNCATE` or `SET NOT NULL`. After the recovery, the resend applied.

**Cause.** The removed tablets had saved their producers' records in the lost part of the catalog.

**Fix.** Each adopted range counts as one whose records are lost, so writes with a client ID have an unknown outcome for 7 days, or until `nyala recover --accept-resends`. Until the adoption, the masters answer no lookup for that table.

**What remains.** By reading: nothing is adopted, and so nothing is recorded, if the survivor has the truncation and lacks only the records, or has missed both the addition and the drop of a range that is then added again.

**Cost.** New client IDs are blocked too. So are the producers of a range that was only added, because the masters cannot tell that it was never truncated.

**Test.** `test_a_resend_has_no_effect_after_a_missed_replacement` in `tests/process/cluster/test_recovered_catalog.py`.
