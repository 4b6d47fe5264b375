# A resend was unknown after a range drop or truncation with one full disk

**Found by.** The simulator, in seeds 370401606 and 343001163 on commits that were later rebased, and in seed 812004033 near 7f2fcb07.

**Symptom.** A producer's resend failed with `OUTCOME_UNKNOWN`. No write applied twice.

**Cause.** A replica on a full disk discards the waiting writes of a dropped tablet, and archives an unknown outcome for them. The lookup asked all replicas, and took the first answer.
The first guess, outcomes that the removed tablets had inherited, was [another bug](split-and-truncate-make-resend-unknown.md).

**Fix.** An unknown outcome counts only once every server with an archive has answered, as a lost archive does. It remains if all of them have discarded the write.

**Cost.** While one of those servers is down, a resend that is too old for the records times out instead of failing at once.

**Test.** `a_resend_gets_the_outcomes_from_a_replica_whose_disk_was_not_full` in `tests/scenario/client/removed_records_test.cc`.
