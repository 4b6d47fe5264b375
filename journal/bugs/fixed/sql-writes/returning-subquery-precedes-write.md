# A correlated subquery of RETURNING ran before the row was written

**Found by:** A reading of the code while related bugs were fixed.

**Symptom:** `UPDATE t ... FROM keys ... RETURNING (SELECT get_value(key))` returned the old values.

**Cause:** Only the source query ran correlated subqueries, and it runs before the write.

**Fix:** After planning, such a subquery moves to the write node if it calls a stateful function. The source query
supplies its inputs. If the plan computes it below its top node, the statement gives 0A000; no such plan was found.

**Cost:** These statements read row by row.

**Test:** `test_correlated_subquery_of_returning_follows_the_write` in `tests/sql/write/test_write_function_order.py`.
