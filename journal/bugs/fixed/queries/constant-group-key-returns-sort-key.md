# A constant group key returned its sort key

**Found by.** The independent check of queries.

**Symptom.** `coalesce($1, discount)` was 2 for `$1 = 0` in a generic plan.

**Cause.** The sort key was folded to a constant, so `add_groups` took it for the value.

**Fix.** A constant key is its typed text.

**Test.** `test_constant_group_keys_of_generic_plans`.
