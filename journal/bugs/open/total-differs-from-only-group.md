# A floating-point total differs from the sum of its only group

**Found by** the [review of the promises](../../results/review-of-the-promises.md).

**Symptom.** `SELECT sum(price) / (SELECT sum(price) FROM orders) FROM orders GROUP BY customer` gives 1.0000000000000002 for a table with one customer.

**Cause.** The servers add the rows in another order for each of the two sums. [Aggregations agree](../fixed/queries/group-sum-differs-from-filtered-sum.md) only if the gateway computes both from sorted rows.

**Fixed part.** They now agree if the statement tests two floating-point values other than constants with `=`, `<>`, `IN` or a join, where the difference lost the group's row. Such a statement loses its pushdown.
`test_copies_of_a_view_have_equal_sums` shows that.

**Rejected.**

| Option | Result |
|---|---|
| Agreement in every statement | Exact, but on 3 million rows the query above took 1.9 to 2.2 s instead of 0.006 to 0.046 s, measured with a condition that selects that plan. Every share of a total and every comparison with an average would pay that, and sort its table on the gateway's disk |
| Agreement only for one group | The planner only estimates the number of groups |
| Sums that do not depend on the order | They need another accumulator and partial format in every scan. Not attempted |

PostgreSQL's parallel plans do not fix the order of a sum either.

**Workaround.** `sum(sum(price)) OVER ()`, or a `numeric` column.

**Test.** `tests/known_bugs/test_total_differs_from_only_group.py`.
