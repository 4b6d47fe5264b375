# A table serves without a range that recovered masters have missed

**Found by.** The author of [the adoption of missed ranges](../fixed/operations/recovered-masters-delete-added-range.md), by reading. A second reader reproduced it.

**Symptom.** The survivor has missed the addition of a partition, and one of its tablets has no majority. Scans succeed without that partition's rows. The rows return with the majority.

**Cause.** The catalog gets the range only once all its tablets are open, and clients scan the ranges of the catalog.

**Options.** None was built. The masters could withhold the table's routes under the condition that [rejects new ranges](../fixed/operations/new-range-deletes-missed-range.md).
That would also stop the writes to its other ranges, and stop every older table with one replica whenever any server is down. A fix needs a catalog record that each server has reported since the recovery, and a route that only scans wait for.

**Workaround.** After a recovery of the masters, start or decommission every tablet server before the gateways.

**Test.** `tests/known_bugs/test_table_serves_without_missed_range.py`.
