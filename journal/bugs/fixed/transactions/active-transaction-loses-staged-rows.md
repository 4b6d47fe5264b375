# An active transaction lost its staged rows

**Found by.** The independent check of commits.

**Symptom.** After a rolling restart, rows were discarded after 5 minutes, although the transaction staged others every 40 s.

**Cause.** The pings went to cached leaders, and their responses were ignored.

**Fix.** At most every 5 s, a call first pings its tablets by ID, and follows the answers to their leaders.

**Test.** `staged_rows_stay_after_their_leader_has_changed` in `tests/scenario/client/renewal_test.cc`.
