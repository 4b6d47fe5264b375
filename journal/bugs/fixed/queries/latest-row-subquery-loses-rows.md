# A repeated subquery chose different ties

**Found by.** The independent check of queries.

**Symptom.** `WHERE id = (SELECT id ... ORDER BY day DESC LIMIT 1)` returned 5 to 35 rows for 20 customers.

**Cause.** PostgreSQL copies and rescans subqueries, and assumes one result for the same parameters. Scans, pushed limits, the lookup cache and
distributed queries each had their own order of rows, and the servers add floating-point values in any order.

**Fix.** `sort_repeated_inputs` finds the order-dependent subtrees of the finished plan that are rescanned or have a copy. It sorts their scans by
the primary key, or else by binary images, and replaces floating-point aggregations by their fallbacks. PostgreSQL's nodes above are deterministic.
Copies are not distributed, because one could fall back while the other does not.

**Options that were rejected without building them.** A cache for each SubPlan does not cover copies. Adding `ORDER BY` keys to the query destroys
the order that a limit takes from a nested subquery or a union. Exact floating-point sums on the servers would keep the pushdown, but need a new
partial format, and would differ from the fallback's.

**Cost.** Not measured. [The manual](../../../../docs/reference/sql-queries.md#repeated-subqueries) lists the pushdowns that are lost.

The first fix missed [functions](function-subquery-deletes-every-tied-row.md) and [copies in the outer query](outer-copy-of-view-chooses-other-ties.md).

**Test.** `tests/sql/read/test_repeated_subqueries.py`.
