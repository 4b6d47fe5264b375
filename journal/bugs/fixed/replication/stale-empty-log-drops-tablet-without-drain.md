# A stale report of an empty log let a truncation skip the drain

**Found by.** A reading of `is_creation_incomplete`, as a lead. It was then reproduced in the simulated cluster.

**How it showed.** One server was down when a tablet was created. The leader's first append was lost, so the follower reported that
leader with an empty log. Later the masters stopped hearing the leader, the table was truncated, and the third server returned.
A producer's resend applied again.

**Cause.** A longer log triggers no report. The masters saw a majority without an entry, and dropped the tablet without saving its producers' records.

**Fix.** A replica reports its first entry. The first attempts to reproduce this let the third server vote on a full disk, and passed:
a failed replica with a term already counts as one that may have had an entry.

**Cost.** At most one more report for each new replica.

**Test.** `survive_a_truncation_after_a_report_of_an_empty_log` in `tests/scenario/client/removed_records_test.cc`.
