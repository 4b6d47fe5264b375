# Other gateways skipped a domain's new constraint

**Found by.** The independent review of the fixes for the replay.

**Symptom.** After `ALTER DOMAIN ... ADD` of a constraint that calls `set_config`, they stored values that violate it.

**Cause.** The validation prepares the condition, which the worker rejects. [The second attempt](../upgrade/upgrade-hides-table-with-domain.md) replaces only earlier conditions.

**Fix.** The worker adds the constraint without a validation, and marks it as valid.

**Cost.** None.

**Test.** `test_a_replay_needs_no_result_of_the_constraint_of_a_domain`.
