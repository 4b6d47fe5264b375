# A start with wrong clocks expires tombstones

**Found by.** The independent check of [views, consumers and version columns](../../results/histories-with-views-and-changes.md).

**How it showed.** All servers restarted with wall clocks 12 days ahead. Late events then inserted eight keys that higher versions had deleted
seconds before. With a retention of one day, 25 hours do that and 23 do not.

**Cause.** A tombstone holds the timestamp at which it expires, and a cluster that starts [steps to its wall clocks](../../../docs/internals/replication.md#time).
No jump of a clock moves a running cluster's time.

**Fix.** **Open**, and not attempted. Retry records and leases expire by log time, which excludes steps. Tombstones would need that time in
merges, splits and backups too.

**Test.** `tests/known_bugs/test_clock_step_expires_tombstones.py`.
