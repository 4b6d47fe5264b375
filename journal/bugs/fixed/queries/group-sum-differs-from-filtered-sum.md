# A group's floating-point sum differed from the sum of the same rows

**Found by:** a reading of [the fix for sums](top-group-by-float-sum-is-missing.md).

**Symptom:** `total = (SELECT sum(price) FROM orders WHERE customer = 1)` found no row of a grouped view.

**Cause:** An aggregation with groups never counted as a copy of one without.

**Fix:** It does if the conditions of the latter use a column that the former's scans return, or if all its keys are constant. [A total of a whole table](../../open/total-differs-from-only-group.md) stays on the servers.

**Cost:** The gateway computes both aggregations.

**Test:** `test_copies_of_a_view_have_equal_sums` and `test_shares_of_a_total_are_computed_on_the_servers`.
