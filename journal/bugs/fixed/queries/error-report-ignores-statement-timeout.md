# An error report ignored `statement_timeout`

**Found by:** the review of the fixes to DDL isolation. The bug was never released.

**Symptom:** While the cluster was unreachable, a query of a missing table took 10 s to fail, with a `statement_timeout` of
1 s. The review also suspected that it could not be cancelled, but a cancellation did end it.

**Cause:** An error is reported only after a confirmation of the catalog, and PostgreSQL has stopped its timers by then.

**Fix:** That probe lasts at most `statement_timeout`, but at least 1 s, so that a short timeout does not turn ordinary
errors into 40001. Without a timeout it lasts 10 s, like that of any statement.

**Test:** `tests/sql/gateway/test_error_confirmation.py`.
