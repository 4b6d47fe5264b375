# The group with the greatest floating-point sum was missing

**Found by.** The independent check of clients.

**Symptom.** `FROM revenue WHERE total = (SELECT max(total) FROM revenue)` returned no row in about 30% of its executions.

**Cause.** [The fix for subqueries](latest-row-subquery-loses-rows.md) took two aggregations for copies only if their costs were equal. A condition on the groups or an unused column changes the cost.

**Fix.** Aggregations of one table with a common order-dependent function are copies if both have groups, or if neither has and their inputs have equal estimates.

**Not covered.** A sum with groups is not made to agree with one without, so that a share of a total keeps its pushdown. Sums that are independent of the order would remove the whole rule, but need a new partial format.

**Cost.** The gateway computes both sums from sorted rows.

**Test.** `test_copies_of_a_view_have_equal_sums`.
