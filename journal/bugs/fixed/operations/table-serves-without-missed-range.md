# A table serves without a range that recovered masters have missed

**Found by.** The author of [the adoption of missed ranges](../operations/recovered-masters-delete-added-range.md), by reading. A second reader reproduced it.

**Symptom.** The survivor has missed the addition of a partition, and one of its tablets has no majority. Scans succeed without that partition's rows. The rows return with the majority.

**Cause.** The catalog gets the range only once all its tablets are open, and clients scan the ranges of the catalog.

**Fix.** The masters withhold the table's routes under the condition that [rejects its changes](new-range-deletes-missed-range.md). By itself, that would have stopped every older table with one replica whenever any server is down.
So the catalog now records when each server has had no tablet from the lost changes (`ServerRecord.checked_next_id`), after which that server no longer counts. [Tablets that are never adopted](unadopted-tablet-stops-other-tables.md) needed a later fix.

A route that only scans wait for was not built, because the clients of 0.5.0 would ignore it.

**What remains.** [Servers that the masters do not know](missed-range-on-unknown-servers.md).

**Cost.** After a recovery of the masters, an older range-partitioned table also serves no other range, and takes no write, while as many servers as a majority of its replicas have yet to return or to be decommissioned.
The catalog has a new field per server.

**Test.** `test_no_scan_omits_a_missed_partition_whose_server_is_down` in `tests/process/cluster/test_recovered_catalog.py`, and `MissedRangeTest` in `tests/scenario/master/unlisted_tablet_test.cc`.
