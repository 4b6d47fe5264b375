# `nyala credentials create` overwrote keys

**Found by.** The independent check of the operator's tools, by reading.

**Symptom.** With `authority/` moved elsewhere, as the manual advises, a second run replaced every role's key and the HTTP password.
Without only `ca.pem`, it replaced the authority's key too.

**Cause.** It checked only for `authority/ca.pem`.

**Fix.** It fails if any of the secrets exists.

**Cost.** The directory of an interrupted run has to be removed first.

**Test.** `test_create_overwrites_no_key` in `tests/process/cluster/test_existing_credentials.py`.
