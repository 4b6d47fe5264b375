# After an upgrade, a producer's resend has an unknown outcome

**Status.** Open.

**Found by.** The review of the fixes to producers.

**Symptom.** A producer applies the increments of sequences 1 to 10 on 0.3.0, and the tablets flush. After the upgrade it resumes at 6.
Sequences 6 to 9 fail with `OUTCOME_UNKNOWN`, where 0.3.0 reported them as delivered. Nothing applies twice.

**Cause.** Since the fix of `bug-producer-resend-of-rejected-rows.md`, a resend counts as delivered only if no row was rejected. For a
finished sequence, 0.3.0 stored the number and a hash of the rows, but no outcome.

**Why it is not fixed.** That record is the same whether the increments applied or overflowed, and the log entry is not replayed after the
flush. The stored rows prove nothing, since later writes have changed them. Answering "delivered" would restore the older bug, which
confirms rows that were never stored.

The kind of write can exclude a rejection in some cases, such as a delete without a condition. That was not implemented: it does not cover
inserts or increments, including this case.

**Upgrade step.** Let producers save their positions before the upgrade.

**Test.** `matches_the_records_of_version_0_3_0` in `src/tablet/retry_records_test.cc` shows the unknown outcome, and that nothing applies again.
