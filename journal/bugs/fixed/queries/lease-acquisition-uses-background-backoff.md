# Acquiring a lease timed out after an outage had ended

**Found by.** The independent check of consensus.

**Symptom.** `hold_snapshot` failed 7 s or more after all tablets were back.

**Cause.** It used the long backoff of renewals.

**Fix.** Only renewals and releases use that.

**Test.** `a_lease_is_acquired_as_soon_as_an_outage_ends` in `tests/scenario/client/renewal_test.cc`.
