# After an upgrade, a producer's resend has an unknown outcome

**Status.** Fixed for writes that cannot be rejected. Open for the others.

**Found by.** The review of the fixes to producers.

**Symptom.** A producer applies the increments of sequences 1 to 10 on 0.3.0, and the tablets flush. After the upgrade it resumes at 6.
Sequences 6 to 9 fail with `OUTCOME_UNKNOWN`, where 0.3.0 reported them as delivered. Nothing applies twice.

**Cause.** Since the fix of `producer-resend-of-rejected-rows.md`, a resend counts as delivered only if no row was rejected. For a
finished sequence, 0.3.0 stored the number and a hash of the rows, but no outcome.

**Partial fix.** The hash proves that the same rows were executed. So a resend is delivered if no stored row could have made the tablet reject
one: a delete, or an upsert or update that only sets valid values. The last two need a table that was never altered, since a column may
have been `NOT NULL` at the time.

**Why the rest cannot be fixed.** The record is the same whether the increments applied or overflowed, and the log entry is not replayed after the
flush. The stored rows prove nothing, since later writes have changed them. Answering "delivered" would restore the older bug, which
confirms rows that were never stored.

**Upgrade step.** Let producers save their positions before the upgrade.

**Test.** `matches_the_records_of_version_0_3_0` in `src/tablet/deduplication/retry_records_test.cc` shows both outcomes, and that nothing applies again.
`tests/compatibility/test_stored_producers.py` and `tests/known_bugs/test_upgrade_fails_producer_resend.py` use data that 0.3.0 wrote.
