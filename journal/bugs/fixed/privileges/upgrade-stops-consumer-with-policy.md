# The upgrade stopped a consumer under a policy with a subquery

**Found by:** the review of [that fix](removed-member-reads-new-rows.md), before its release.

**Symptom:** The consumer got 72000 for good, although the policy's table had never changed.

**Cause:** Release 0.5.0 had leased its position only on the consumer's own table. Without the history, nothing shows that the other one is unchanged.

**Fix:** A record now says whether its lease could cover such tables. If not, and their history is gone, the policy reads the next state that is known.
Doing so for every timestamp without history would have kept the leak.

**Cost:** That one batch has the faults of 0.5.0.

**Test:** `tests/compatibility/test_stored_policy_consumer.py`.
