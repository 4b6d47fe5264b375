# A commit that was sent to a deleted parent had an unknown outcome

**Found by.** The simulator, in seed 340410073 at ecfacb85.

**Symptom.** A commit on one tablet fails with `OUTCOME_UNKNOWN`, and the message wrongly says that the table was truncated. The tablet had been split, and
the client could not reach its former leader. The commit had no effect.

**Cause.** The client had the parent's route. Its first request got no response, so it may have been executed. Only the parent's transaction records could tell, and the parent was
deleted before the retry arrived. The seed retains parents for 0 s. With the real 2 minutes, the client must not have used the tablet for that long, or the parent must have lost a server.

**Fix.** The entry that closes a parent copies each coordinator's last commit, and both successors inherit that copy. A coordinator that does not know its outcome sends a commit step
to one successor. Without a record, and within the retry window, the attempt has not committed and never will. This also covers the commit step of a transaction with several tablets.

| Rejected | Why |
|---|---|
| Inherit the records as they are at the flush | They still change on the closed parent, and its replicas flush at different entries |
| Repeat the rows on the successors, as a write does | Two successors need votes, and the inherited reply covers the rows of both |

**Cost.** About 300 bytes per coordinator and successor, for up to 2 minutes.

**Test.** `a_commit_whose_first_request_to_the_parent_is_lost_succeeds` and `a_commit_whose_response_from_the_parent_is_lost_applies_once` in `tests/scenario/client/split_test.cc`.
