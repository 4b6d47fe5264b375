# `TRUNCATE ... RESTART IDENTITY` was no longer retried

**Found by:** the review of the fixes to DDL.

**Symptom:** As a single statement beside unrelated DDL on another gateway, it failed with 40001.

**Cause:** [Another fix](../ddl/truncate-lags-behind-its-ddl.md) gave it two phases, and only a conflict before those counted as
a reason to retry. `TRUNCATE a, b` had always had the bug.

**Fix:** Any conflict of a single statement with DDL is retried.

**Test:** `test_single_statement_with_two_phases_is_retried` in `tests/sql/ddl/test_ddl_isolation.py`.
