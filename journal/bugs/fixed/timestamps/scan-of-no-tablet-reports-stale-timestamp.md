# A scan of no tablet reported a stale timestamp

**Found by.** The simulator's check of the real-time order, which then exempted such reads.

**Symptom.** A scan or latest snapshot of a partitioned table without ranges reported the time of its last range drop, or 0.
So did a native scan whose filter excluded every tablet. A read of another table at that timestamp missed acknowledged writes.

**Cause.** Nothing was fetched without a tablet, because the client might know no tablet server. The gateway had three substitutes for the missing timestamp.

**Fix.** Every such read fetches. A scan then gets the routes from the masters, in that order, so that it misses no range that existed at the timestamp.
A client that knows no server, or gets no result for a second, asks the masters for the voters. The substitutes and the exemption are gone.

**A chosen timestamp.** Without the exemption, the simulator showed that such a scan also returned at a future timestamp without issuing it, so a new range could
get rows below it. It now fetches until the result reaches that timestamp, and rejects one that is over 500 ms ahead, as a server does.
The test is `a_scan_of_no_range_issues_its_chosen_timestamp`.

**Cost.** One round trip for a scan that returns nothing. A client that knows no tablet server needs the masters for a snapshot.
`a_part_rejects_a_range_that_its_snapshot_did_not_confirm` had such a client and a paused master, which stopped a first attempt.
It now pauses the master after that has named the voters, and has the same assertions.

**Test.** `each_read_of_a_table_without_ranges_has_a_new_timestamp` and `a_scan_that_selects_no_tablet_has_a_new_timestamp` in `tests/scenario/client/scan_test.cc`.
