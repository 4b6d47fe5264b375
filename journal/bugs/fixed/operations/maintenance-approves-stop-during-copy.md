# A replica that was being copied counted as healthy

**Found by.** The independent check of the operator's tools.

**How it showed.** A server returned from maintenance behind the trimmed log. During its copy, `nyala status` showed no
under-replicated tablet, and `nyala server maintenance` approved the stop of another voter, after which writes timed
out.

**Cause.** A replica keeps running on its old data during a copy, and reported only that. So did one that received a
long log. A move could likewise remove a current voter meanwhile.

**Fix.** A replica reports that it is catching up, from a gap before the leader's entries until its log is near the
leader's commit index. The status and the removal of voters do not count it. The leader's `is_caught_up` was not used:
it changes with every burst of writes, and would need a report each time.

**Cost.** A rolling restart and a move wait for the catch-up.

**Test.** `a_voter_counts_only_after_its_copy` and `a_voter_counts_only_after_it_has_received_the_log` in
`tests/scenario/master/status_test.cc`.
`replaces_a_server_whose_disk_hangs_and_avoids_one_whose_disk_is_full` took a healthy status as the end of a repair, while the
full server lacked committed entries. It now makes the same assertions when the hung server is empty, and then awaits that status.
