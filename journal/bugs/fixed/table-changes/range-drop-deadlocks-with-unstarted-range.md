# A range drop deadlocked with a range that had not started

**Found by.** The review of [the fix for dropped ranges](dropped-range-hides-new-range.md). It showed without that fix too.

**Symptom.** While one range's server was down, a range was added, a client died in a commit on it and on a third range, and that third range was
dropped. The table stayed unavailable after the server had returned.

**Cause.** The drop waited for the commit, the commit for the new range, and that for the first range's schema version. The masters withheld
every version until the drop had taken effect.

**Fix.** During a drop, they still send the version that a placed range waits for. New clients get its routes. [Two other forms](range-drops-of-two-tables-deadlock.md) were fixed later.

**Cost.** In that sequence, [older handles cannot scan](old-handle-stalls-during-range-drop.md) until the drop has taken effect. Before, new clients could not.

**Test.** `tests/process/python/test_range_drop_with_unstarted_range.py`.
