# A new range deleted a missed range on unknown servers, or before cluster version 6

**Found by.** The author of [the guard for missed ranges](new-range-deletes-missed-range.md), by reading.

**Symptom.** The survivor had missed a range with 100 rows, and the registration of its servers, which were down. A range was added, the servers returned, and their tablets were deleted. Before cluster version 6, that needed no fault of a tablet server.

**Cause.** The guard cannot count unknown servers, and was off before version 6. An unlisted tablet that overlaps a listed range, or is older than all of them, counted as removed.

**Fix.** An open tablet from the lost changes is kept if its table has a range from after the recovery, and it overlaps no older one. Such tablets become the table `recovered_N` once they cover their ranges, and are deleted if they have no rows.
They do not join the table, since the catalog does not record whether the new range was added or truncated.

The guard also works before version 6. No tablet describes itself then, so each unlisted one may belong to any table. It now counts a running server with an undescribed tablet too, such as one that is still opening.

**What remains.** [The table serves without that range](missed-range-on-unknown-servers.md) while those servers are down.

**Cost.** Rows on unknown servers that a `TRUNCATE` was meant to remove can appear in `recovered_N`. Before version 6, any missed tablet makes the older range-partitioned tables wait for `nyala upgrade finalize`.

**Test.** `a_range_on_unknown_servers_becomes_a_new_table_after_an_addition` and `the_table_waits_for_the_finalization_of_an_upgrade` in `tests/scenario/master/unlisted_tablet_test.cc`.
