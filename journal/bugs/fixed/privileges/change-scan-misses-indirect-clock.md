# A change scan missed a policy's indirect use of the clock

**Found by** the independent check of clients and connectors.

**Symptom.** A row that time had shown or hidden was not reported if the policy cast a stored `now`, tested a domain whose constraint has `now()`, or called `uuidv7()`.

**Cause.** [The search for clocks](change-scan-misses-clock-in-policy.md) knew only the cast of a constant, and neither domains nor that function.

**Fix.** These count as a clock: any cast from text to a date or time, also in an array or a range, such a type's name in a body that is a string, and `pg_input_is_valid` or `pg_input_error_info`.
The constraints of the domains that a body names are searched too. `uuidv7()` gives 0A000, because its clock cannot be set.

A first version took the constraints from the type cache, which folds their `IMMUTABLE` functions, and so would have run any role's code as the reader.

**Cost.** Every scan under such a policy reads the whole table, also if a body only has a column named `date` or `time`.

**Test.** `test_the_clock_hides_and_shows_rows` and `test_a_policy_changes_no_clock_outside_the_scan`.
