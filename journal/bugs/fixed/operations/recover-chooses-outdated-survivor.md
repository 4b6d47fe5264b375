# Recovery chose an outdated survivor

**Found by.** The independent check of operations.

**Symptom.** Of five replicas, a former leader with 30 uncommitted entries and a current follower survived. `nyala recover` chose
the first, and 1,000 acknowledged rows were lost.

**Cause.** Survivors were ranked by their current term, which is equal after one message, and then by the last index. Learners
were not considered, so a tablet whose only copy was on one had "no replica".

**Fix.** Reports carry the term of the last entry, and all members are ranked by that entry.

**Test.** `prefers_a_later_term_to_a_longer_log` and `restarts_a_tablet_from_a_learner` in `tests/scenario/master/recovery_test.cc`.
