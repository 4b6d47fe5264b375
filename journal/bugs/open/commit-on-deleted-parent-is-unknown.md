# A commit that is sent to a deleted parent can have an unknown outcome (open)

**Found by.** The simulator, in seed 340410073 at ecfacb85.

**Symptom.** A commit on one tablet fails with `OUTCOME_UNKNOWN`, and the message wrongly says that the table was truncated. The tablet had been split, and
the client could not reach its former leader. The commit had no effect.

**Cause.** The client had the parent's route. Its first request got no response, so it may have been executed. Only the parent's transaction records could tell, and the parent was
deleted before the retry arrived. The seed retains parents for 0 s. With the real 2 minutes, the client must not have used the tablet for that long, or the parent must have lost a server.

**Fix.** None was tried. Successors could inherit the records of single-tablet commits, and answer for the parent.

**Test.** `known_bug_a_commit_across_a_broken_link_needs_the_parent` in `tests/scenario/client/split_test.cc`. The commit succeeds while the parent is retained.
