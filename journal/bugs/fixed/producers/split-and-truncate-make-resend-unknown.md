# A split and a truncation made a resend's outcome unknown

**Found by.** The simulator, in seed 340411219 at ecfacb85. Seeds 340400184 and 340402046 also pass there with the fix alone.

**Symptom.** A producer resent a write of which some rows had been rejected. The table had since been truncated and split. The outcome was unknown. Nothing was applied twice.

**Cause.** The removed tablet returned the outcomes of its 13 rows, and the resend was divided into 9 and 4. The lookup treated that like a change of range bounds, after which
it can only use an outcome that all rows share. The first guess, a tablet that was marked as undrained, was wrong.

**Fix.** If the range is the same, the lookup selects its rows' outcomes, as the client does for the response of a running successor.
At first it looked only at the ancestors of the write's tablet. It now starts from the removed tablet if that is narrower, whose record can come from a tablet between the two.

**Cost.** None.

**Test.** `a_resend_to_successors_gets_the_outcomes_of_a_truncated_tablet` and `a_resend_gets_the_outcomes_that_truncated_successors_have_inherited` in `tests/scenario/client/split_test.cc`.
