# A truncation made the resends of version 0.3.0 unknown again

**Found by.** The review of the fix of [resends after an upgrade](../../open/upgrade-fails-producer-resend.md).

**Symptom.** A resent upsert was delivered after the upgrade, but unknown after a `TRUNCATE`.

**Cause.** An archive had neither the rows nor the schema, which show that no row can have been rejected.

**Fix.** It keeps the schema, and a client that gets an unknown outcome asks again with the rows.

**Test.** `tests/compatibility/test_stored_producers.py`.
