# A query fails although its policy's function is unchanged

**Found by** the review of [the check at a statement's snapshot](revoked-role-reads-rows-inserted-later.md), which caused it.

**Symptom.** A query under a policy with a function gave 40001 if another session used many temporary tables meanwhile, or granted that function to another role.

**Cause.** Each invalidation counted as a change, and an overflow of PostgreSQL's queue invalidates everything.

**Fix.** The statement keeps the definitions of its functions, and compares an invalidated one. [A race remains](../../open/access-check-has-races.md).

**Cost.** A statement under row security copies those definitions. It was not measured.

**Test.** `test_unchanged_policy_function_fails_no_statement` in `tests/sql/ddl/test_restricted_access.py`.
