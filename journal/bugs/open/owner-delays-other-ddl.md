# One owner can delay another's DDL (open)

**Found by:** the author of [the fix for unprivileged roles](../fixed/privileges/unprivileged-role-blocks-revoke.md).

**Symptom:** DDL waits for an open transaction with DDL on its gateway, and for a working one on another, even if their objects are unrelated. PostgreSQL would run both.

**Cause:** A gateway's catalog is a prefix of the DDL log plus one transaction, so that replaying the statements' text gives every gateway the same objects.

**Not fixed:** Two open transactions would have to commute, and PostgreSQL's locks do not show that: `CREATE VIEW` can resolve a name that the other is about to hide, and
`GRANT ON ALL TABLES` can miss the other's table. The gateways would then differ silently. Ending the holder instead would fail migrations that take turns today. No code was tried.
`lock_timeout` bounds the wait, and a superuser's revocation ends the holder.

**Test:** `tests/known_bugs/test_owner_delays_other_ddl.py` is expected to fail.
