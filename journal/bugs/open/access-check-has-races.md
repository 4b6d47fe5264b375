# The check of access races with changes of roles

**Found by** the review of [the check at a statement's snapshot](../fixed/privileges/revoked-role-reads-rows-inserted-later.md).

| Symptom | Cause | Test |
|---|---|---|
| A running PL/pgSQL function waits in an expression, and its role loses a membership. Its next query applies the former policies, if its plan is cached and its transaction has the locks. PostgreSQL's plan is stale there too | No hook runs before a cached plan is validated | `tests/known_bugs/test_function_uses_replaced_policy.py` |
| Beside 50 unrelated changes of memberships a second, 2 of about 15,000 queries gave 42501. They read a `security_invoker` view of a schema that the role may not use | If an invalidation arrives while a statement starts, it is unknown whether the role had `USAGE` before. Under row security, it likewise gave 40001 to 37 of 16,000 queries beside 60 grants a second, half of them of the policy's function | None: no client can stop a statement there |

**Rejected.** Giving 40001 for each plan that was validated before a change of roles would fail long functions for any unrelated `GRANT`. No other fix was attempted.
