# A view in the outer query chose other ties than its copy

**Found by.** The independent check of clients.

**Symptom.** `FROM latest WHERE id NOT IN (SELECT id FROM latest)` returned rows, and a statement deleted other rows than it archived.

**Cause.** [The fix for subqueries](latest-row-subquery-loses-rows.md) assumed that the nodes above the first join have no copy. It also compared
only the largest order-dependent subtrees, so a limit above two copies hid both.

**Fix.** Every order-dependent node is compared with every other, except with its own inputs.

**Cost.** More statements that select rows of one table twice are not distributed.

**Test.** `test_an_outer_copy_has_the_rows_of_a_subquery`.
