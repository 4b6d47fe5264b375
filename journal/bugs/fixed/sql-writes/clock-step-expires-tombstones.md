# A start with wrong clocks expires tombstones

**Found by.** The independent check of [views, consumers and version columns](../../../results/histories-with-views-and-changes.md).

**How it showed.** All servers restarted with wall clocks 12 days ahead. Late events then inserted eight keys that higher versions had deleted
seconds before. With a retention of one day, 25 hours do that and 23 do not.

**Cause.** A tombstone holds the timestamp at which it expires, and a cluster that starts [steps to its wall clocks](../../../../docs/internals/replication.md#time).
No jump of a clock moves a running cluster's time.

**Fix.** The tablet's state lists the intervals before its no-ops, in which time may have stepped, and tombstones are judged at a time that omits them.
An interval is listed until one retention period has passed after it. A permanent offset would have changed the stored expiry times, from which change scans derive
the time of a deletion. An idle tablet's tombstones can now last longer after an election.

**Test.** `tests/sql/write/test_tombstone_clock.py` and `TombstoneClockTest`.
