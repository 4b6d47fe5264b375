# A prepared statement after a slow one uses a replaced policy

**Found by** the review of [the fix for prepared statements](prepared-statement-in-block-uses-replaced-policy.md).

**Symptom.** In a block, `SELECT pg_sleep(3); EXECUTE q` returned a row that was inserted after the `REVOKE` of a membership. So did a pipeline.

**Cause.** PostgreSQL handles the catch-up signal only when it reads from its client, and the statement had arrived already.

**Fix.** The signal is also handled at the end of each statement. [A function's queries](../../open/access-check-has-races.md) can still be stale.

**Test.** `test_prepared_statement_after_a_slow_one_of_its_message` in `tests/sql/ddl/test_restricted_access.py`.
