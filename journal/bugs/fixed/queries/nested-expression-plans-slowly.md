# A deeply nested expression took seconds to plan

**Found by.** The independent check of queries.

**How it showed.** `NULLIF` nested 30 deep took 6 to 17 s on a table of two rows. `GREATEST`, `abs` and `IS DISTINCT
FROM` took 1 to 3 s.

**Cause.** Their translations repeat an operand, so each level doubles the tree. Each of the planner's attempts ended
only at 100,000 nodes.

**Fix.** A translation above 2,000 nodes ends once it has 100 times the nodes of its source.

**Cost.** Such nests of about 9 to 14 levels are no longer pushed.

**Test.** `tests/sql/pushdown/test_nested_expressions.py`.
