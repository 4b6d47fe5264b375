# A read without a dropped range had a timestamp from before the drop

**Found by.** The simulator, in seed 96000347 at 3718a67.

**How it showed.** A read of the latest state found no row in a range that had just been dropped, but reported a snapshot 120 ms before the drop.

**Cause.** A leader reads the latest state just below its first uncommitted entry. A full disk had delayed one on a remaining tablet. The client compared only
the snapshots that it chose itself with the table's earliest one.

**Fix.** It now refuses such a timestamp, and chooses the snapshot itself.

**Cost.** That read waits for the entry.

**Test.** `tests/scenario/client/earliest_snapshot_test.cc`. The seed passes with the fix alone.
