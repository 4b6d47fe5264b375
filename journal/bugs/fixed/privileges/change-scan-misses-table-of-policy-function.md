# A change scan missed a table of a policy's function

**Found by:** the third independent check of the clients.

**Symptom:** A consumer kept rows that a change of the memberships had hidden, and a removed member could get new rows. The policy's function got the table through a parameter's default,
named it with over 63 bytes, or was `IMMUTABLE`. A renamed enum value that its body compares was missed too.

**Cause:** [The search for a policy's tables](removed-member-reads-new-rows.md) ignored defaults and truncation. One plan served both snapshots, with the result of an `IMMUTABLE` function as a constant.
The checks of DDL in a body that is a string run only if the function does.

**Fix:** The search covers both, and takes a quoted name with an escape for dynamic SQL. Each snapshot has its own plan, and cached plans are discarded before and after each evaluation, so that
no later query keeps an earlier membership either. After any DDL, a policy with such a body runs for all rows.

Treating every function as dynamic SQL would need no search, but each poll would read the whole table. A check at the scan cannot replace it, because a policy does not run if no row has changed.

**Cost:** A full scan for the batch after any DDL, [later only after related DDL](unrelated-ddl-stalls-policy-consumer.md). A policy's functions are planned again for each group of rows.

**Test:** The policies of `test_changes_turn_the_visible_rows_of_since_into_those_of_until`, `test_no_plan_keeps_the_membership_of_a_change_scan` and `test_a_renamed_value_that_a_function_compares_fails_the_scan`.
