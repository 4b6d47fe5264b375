# A write with a short timeout failed across a truncation and splits

**Found by.** The simulator, in seeds 340410503 and 340412247 at ecfacb85, and in seed 370103070 at fdebf22f, which has no truncation.

**Symptom.** A producer's write times out with "no server responded", 2.1 s after a `TRUNCATE` began. No fault ran, and each message and disk operation took up to 20 ms.

**Cause.** A held submission keeps the routes of its submission, and only a failure moved a write to the successors. So it was sent to a tablet that the client knew to be split,
and its queue there held all later submissions. A backlog thus drained at one submission per round trip, and each passed through every generation of successors.
Only the last seed was traced. The first guess, that the delays of the servers add up, was wrong for it.

**Fix.** A write is divided before it is queued, unless an earlier write of its session is still queued for the replaced tablet.

**Test.** `held_submissions_are_not_sent_to_a_tablet_that_is_known_to_be_split` in `tests/scenario/client/split_test.cc`.
