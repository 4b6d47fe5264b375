# A retry leaked an advisory lock

**Found by:** The independent check of commits.

**Symptom:** A statement that called `pg_advisory_lock` and conflicted held the lock twice.

**Cause:** No rollback releases a session's lock.

**Fix:** `session_locks.cc` records the session's hold counts when a statement first prepares a call of an advisory lock
function, and restores them after a conflict. Recording them for every statement would have locked the whole lock table
each time.

**Cost:** A retry waits for a lock that its aborted attempt released.

**Test:** `test_retry_changes_a_session_lock_once` in `tests/sql/transaction/test_statement_attempts.py`.
