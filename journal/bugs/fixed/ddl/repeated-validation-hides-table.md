# A repeated validation hid its table

**Found by.** The independent review of the fixes for the replay.

**Symptom.** `VALIDATE CONSTRAINT` of a valid constraint with a user's function, beside another change, gave 42P01 on the other gateways.

**Cause.** The replay [treats such a constraint as `NOT VALID`](../privileges/replay-runs-user-function-as-superuser.md), so it really validated it, and folded the function's NULL.

**Fix.** The replay omits that command, which has no effect.

**Cost.** None.

**Test.** `test_a_replay_needs_no_result_of_a_function`.
