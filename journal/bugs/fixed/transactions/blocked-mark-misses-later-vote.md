# A blocked mark missed a later vote

**Found by.** The simulator: one of 3,000 seeds reported that a write which precedes a mark had committed after the marker's read.

**Cause.** A transaction of one tablet records its marks when it executes. While an undecided prepare blocked it, another transaction's prepare voted
without the mark. The mark then executed at its earlier timestamp, so it did not wait for that vote's decision. A read at a fetched snapshot followed, and
the other transaction committed above it. A leader that chooses the snapshot covers that commit, which hid the bug from most reads.

**Fix.** The mark's reply waits until the prepares that were logged before its execution are decided. Making those votes conflict was rejected on paper:
a staged transaction counts as writing all keys, and could starve.

**Test.** `answers_a_blocked_mark_after_the_votes_that_it_missed_are_decided` in `src/tablet/tablet_state_test.cc`.
