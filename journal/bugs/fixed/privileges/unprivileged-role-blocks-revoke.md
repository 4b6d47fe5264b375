# An unprivileged role blocked `REVOKE`

**Found by:** the independent check of privileges.

**Symptom:** After `BEGIN; ALTER ROLE alice SET ...`, all DDL of the gateway waited for that role, including the revocation of its privileges.

**Cause:** A gateway runs one DDL transaction at a time, and only DDL of another gateway ended a holder.

**Fix:** The replay watchdog also ends a holder of lower priority once it has blocked a waiter for 3 s, idle or not. Any waiter outranks a role without rights.
A superuser who removes access outranks every other role.

| Option | Result |
|---|---|
| End every idle holder | `pg_sleep` avoids it, and parallel migrations that take turns today would fail |
| Let any `REVOKE` end any holder | Every role can issue one, and so could abort migrations |
| Let the waiter poll for the lock | It would lose its position in the queue |

**Cost:** Those holders get 40001, or lose an idle session. One owner can [still delay another's DDL](../../open/owner-delays-other-ddl.md).

**Test:** `tests/sql/security/test_ddl_priority.py`.
