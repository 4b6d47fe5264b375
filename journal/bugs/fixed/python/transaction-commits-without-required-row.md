# A native transaction committed although a row did not apply

**Symptom:** The documented transfer committed its debit alone if the other account was missing. A skipped offset guard did
not stop the rest of a replayed batch.

**Cause:** Python always allowed `NOT_FOUND` and `SKIPPED`. C++ could pass other outcomes, but its manual did not say so.

**Fix:** `require_applied=True` and `kAppliedOutcomes` use the check of outcomes that SQL commits already had. The requirement is
per write, because one transaction often has a required offset beside rows that may be skipped. The default is unchanged, since
guarded upserts of late events rely on it.

**Test:** `test_transactions.py` and `test_documented_transactions.py` in `tests/process/python`, and `tests/process/packaging`.
