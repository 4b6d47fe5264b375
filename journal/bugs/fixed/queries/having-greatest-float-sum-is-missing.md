# HAVING missed the greatest floating-point sum

**Found by.** The independent review of the fixes for subqueries.

**Symptom.** `HAVING sum(x) = (SELECT max(total) ...)` returned no row.

**Cause.** The subquery counted as an input of the aggregation, and [no node is a copy of its input](outer-copy-of-view-chooses-other-ties.md).

**Fix.** An aggregation's subqueries are no inputs.

**Cost.** The gateway computes both sums.

**Test.** `test_copies_of_a_view_have_equal_sums`.
