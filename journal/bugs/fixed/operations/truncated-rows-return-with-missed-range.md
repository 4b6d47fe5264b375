# Truncated rows return with a missed range

**Found by** the review of [the guard for missed ranges](new-range-deletes-missed-range.md).

**Symptom.** Recovered masters have missed the addition of a partition, whose server is down. They list no other range of the table. `TRUNCATE` succeeds, and the rows return with the server.

**Cause.** `may_have_added_rows` infers a truncation from the IDs of the listed ranges.

**Fix.** The guard named the two changes that were known to do harm. It now rejects every change of such a table but its drop and a lower replication factor, which a decommissioning can need.
A higher factor would have raised the number of servers that may be down, and so ended the guard.

**Cost.** Those other changes are rejected too while the table may lack a range.

**Test.** `test_a_table_is_changed_only_with_its_missed_partition[truncation]` in `tests/process/cluster/test_recovered_catalog.py`, and `MissedRangeTest` in `tests/scenario/master/unlisted_tablet_test.cc`.
